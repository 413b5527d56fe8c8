package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.merchant;
import static dev.tallowpay.store.api.Names.operator;
import static dev.tallowpay.store.api.Names.shopper;
import static dev.tallowpay.store.api.Names.spell;
import static dev.tallowpay.store.api.Names.text;

import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.CloseKey;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Overdue;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.Progress;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.requests.RequestChecks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shoppers, merchants and ledgers against several groups. Any message may be lost, repeated, or overtaken by any number
 * of others. Clocks differ, and jump both ways. Keys are few, so they are replayed and reused all the time.
 */
final class ShopSimulation {
    /** Mistakes that a ledger could make. The checks must catch each. */
    enum Bug {
        NONE,
        RELEASE_BY_TIMER,
        RESERVATION_WITHOUT_ITS_TIME,
        FUNDING_WITHOUT_ITS_TIME,
        ONE_ROUND_OF_PROGRESS
    }

    static final List<Party> SHOPPERS =
            IntStream.range(0, 6).mapToObj(i -> shopper("s" + i)).toList();
    static final List<Party> MERCHANTS = List.of(merchant("m0"), merchant("m1"), merchant("m2"));
    static final Party OPERATOR = operator("o");
    static final List<Party> PARTIES = Stream.of(SHOPPERS, MERCHANTS, List.of(OPERATOR))
            .flatMap(List::stream)
            .toList();
    static final List<String> LIMITED = List.of("rare", "held");
    static final int STOCK = 8;

    private static final int STEPS = 2_500;
    private static final int KEYS = 12;

    /** A reader was told that this owner, with so many events, would get none that is earlier. */
    record Completeness(Party owner, int events, long throughMs) {}

    final ModelCluster cluster;

    /** By request id. */
    final Map<Text, Write> attempts = new HashMap<>();

    final Map<Write, List<Decision>> decisions = new LinkedHashMap<>();
    final List<Completeness> completeness = new ArrayList<>();

    /** Times to cut at. */
    final List<Long> moments = new ArrayList<>();

    /** What happened, so that a test can require that the rare things did. */
    final Set<String> seen = new HashSet<>();

    private final Random random;
    private final Bug bug;
    private final List<Runnable> inFlight = new ArrayList<>();
    private final List<Runnable> delayed = new ArrayList<>();
    private final List<Write> checkouts = new ArrayList<>();
    private final long[] skewMs;
    private long nowMs = 1_800_000_000_000L;

    ShopSimulation(long seed, Bug bug) {
        this.bug = bug;
        random = new Random(new UUID(seed, 0).toString().hashCode());
        cluster = new ModelCluster(2 + random.nextInt(3));
        skewMs = random.longs(cluster.size(), -2_000, 2_000).toArray();
        for (Party merchant : MERCHANTS) {
            for (String sku : List.of("rare", "held", "plain")) {
                Product.Builder product = Product.newBuilder().setSku(sku).setPrice(100);
                Write.Builder put =
                        Write.newBuilder().setPutProduct(LIMITED.contains(sku) ? product.setStock(STOCK) : product);
                cluster.ask(Requests.command(Requests.keyed(merchant, sku, sku, put)), 0);
            }
        }
    }

    void run() {
        for (int step = 0; step < STEPS; step++) {
            nowMs += random.nextInt(20);
            cluster.passLogTime(random.nextInt(500) == 0 ? Writes.KEY_RETENTION_MS : 10);
            if (random.nextInt(400) == 0) {
                skewMs[anyGroup()] += random.nextInt(-10_000, 5_000);
            }
            if (random.nextInt(100) == 0 && !delayed.isEmpty()) {
                inFlight.add(delayed.remove(random.nextInt(delayed.size())));
            }
            if (random.nextInt(inFlight.size() + 3) < 3) {
                begin();
            } else {
                inFlight.remove(random.nextInt(inFlight.size())).run();
            }
        }
        inFlight.addAll(delayed);
        while (!inFlight.isEmpty()) {
            inFlight.remove(random.nextInt(inFlight.size())).run();
        }
    }

    private void begin() {
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3 -> checkout(newCheckout());
            case 4 -> checkout(checkouts.isEmpty() ? newCheckout() : any(checkouts));
            case 5, 6, 7 -> afterSale();
            case 8, 9 -> otherWrite();
            case 10, 11 -> sweep(anyGroup());
            case 12 -> call(anyGroup(), Requests.tick(), _ -> {});
            case 13, 14 -> readProgress(new ArrayList<>());
            default -> relay(anyGroup());
        }
    }

    private Write newCheckout() {
        Checkout.Builder checkout =
                Checkout.newBuilder().setMerchant(any(MERCHANTS).getMerchant());
        for (int lines = 1 + random.nextInt(2); lines > 0; lines--) {
            String sku = any(List.of("rare", "held", "held", "plain"));
            checkout.addLines(Requests.line(sku, 1 + random.nextInt(2), 100));
            checkout.setHoldS(Math.max(checkout.getHoldS(), sku.equals("held") ? 1 + random.nextInt(8) : 0));
        }
        if (random.nextBoolean()) {
            long tax = random.nextInt(30);
            long total = RequestChecks.totalOf(checkout.build()) + tax;
            checkout.getTermsBuilder()
                    .setOperator(OPERATOR.getOperator())
                    .setTotal(total)
                    .setFee(random.nextLong(total))
                    .setExpiresMs(nowMs + random.nextInt(15_000))
                    .setCard(random.nextBoolean())
                    .addAdjustmentsBuilder()
                    .setAmount(tax);
        }
        Write write = Requests.keyed(
                        any(SHOPPERS), anyKey(), "", Write.newBuilder().setCheckout(checkout))
                .build();
        checkouts.add(write);
        return write;
    }

    /** As a ledger does it. */
    private void checkout(Write intention) {
        Write.Builder write = attempt(intention.toBuilder());
        if (write.getCheckout().getLinesList().stream().noneMatch(line -> LIMITED.contains(line.getSku()))) {
            write(write, 0);
            return;
        }
        call(Requests.reserveFor(write), answer -> {
            Write.Builder next = write.clone();
            if (answer.hasRejection()) {
                next.setReject(answer.getRejection());
            } else if (answer.getReserved().hasOutOfStock()) {
                next.setDecline(answer.getReserved().getOutOfStock());
            } else {
                next.getCheckoutBuilder().setReservation(answer.getReserved().getReservation());
            }
            write(next, bug == Bug.RESERVATION_WITHOUT_ITS_TIME ? 0 : answer.getTimeMs());
        });
    }

    private void afterSale() {
        if (checkouts.isEmpty()) {
            return;
        }
        Write sale = any(checkouts.subList(Math.max(0, checkouts.size() - 12), checkouts.size()));
        OrderId order = Requests.order(sale.getOwner(), spell(sale.getKey().getText()));
        if (sale.getCheckout().getTerms().getCard() && random.nextBoolean()) {
            fund(sale.getCheckout().getMerchant(), order);
            return;
        }
        Write.Builder write = Write.newBuilder();
        switch (random.nextInt(5)) {
            case 0 -> write.getCaptureBuilder().setOrder(order);
            case 1 -> write.getCaptureBuilder().setOrder(order).setAmount(1 + random.nextInt(300));
            case 2 -> write.setVoidHold(order);
            default -> write.getRefundBuilder().setOrder(order).setAmount(1 + random.nextInt(150));
        }
        write(merchant(sale.getCheckout().getMerchant()), "k" + random.nextInt(200), write);
    }

    /** As a ledger does it. */
    private void fund(String merchant, OrderId order) {
        Write.Builder refer = Write.newBuilder();
        refer.getReferBuilder().setMerchant(merchant);
        Write.Builder first = Requests.keyed(OPERATOR, "f" + attempts.size(), "", refer);
        Write.Builder second = first.clone().setOwner(merchant(merchant));
        second.getKeyBuilder()
                .setText(Referrals.keyAtMerchant(
                        OPERATOR.getOperator(), first.getKey().getText()));
        second.getFundBuilder().setOrder(order).setOperator(OPERATOR.getOperator());
        attempt(second);
        call(
                Requests.command(first),
                referred -> write(second, bug == Bug.FUNDING_WITHOUT_ITS_TIME ? 0 : referred.getTimeMs()));
    }

    private void otherWrite() {
        Write.Builder write = Write.newBuilder();
        String key = "k" + random.nextInt(200);
        long amount = random.nextLong(1, 900);
        switch (random.nextInt(6)) {
            case 0 -> write(any(SHOPPERS), anyKey(), write.setCloseKey(CloseKey.getDefaultInstance()));
            case 1 -> {
                write.getAddToCartBuilder().setMerchant("m0").setSku("plain").setQuantity(1);
                write(any(SHOPPERS), anyKey(), write);
            }
            case 2 -> {
                write.getTopUpBuilder().setShopper(any(SHOPPERS).getShopper()).setAmount(amount);
                write(OPERATOR, key, write);
            }
            case 3 -> {
                write.getPayoutBuilder().setOperator(OPERATOR.getOperator()).setAmount(amount);
                write(any(random.nextBoolean() ? SHOPPERS : MERCHANTS), key, write);
            }
            default -> {
                write.getChangeStockBuilder().setSku(any(LIMITED)).setChange(random.nextInt(-4, 5));
                write(any(MERCHANTS), key, write);
            }
        }
    }

    private void write(Party owner, String key, Write.Builder operation) {
        write(attempt(Requests.keyed(owner, key, "", operation)), 0);
    }

    private Write.Builder attempt(Write.Builder write) {
        write.getKeyBuilder().setRequestId(text("r" + attempts.size()));
        attempts.put(write.getKey().getRequestId(), write.build());
        return write;
    }

    private void write(Write.Builder write, long afterMs) {
        call(Requests.command(write).setAfterMs(afterMs), answer -> {
            seen.add(answer.getRejection().getReason().name());
            seen.add(answer.getDecision().getDeclined().getReason().name());
            if (answer.hasDecision()) {
                decisions.computeIfAbsent(write.build(), _ -> new ArrayList<>()).add(answer.getDecision());
                moments.add(answer.getTimeMs());
            }
        });
    }

    private void sweep(int group) {
        call(group, Requests.overdue(random.nextInt(1_000)), answer -> {
            for (Overdue.Item item : answer.getFindings().getOverdue().getReservationsList()) {
                if (bug == Bug.RELEASE_BY_TIMER) {
                    cluster.group(group)
                            .send(Notice.newBuilder()
                                    .setTo(merchant(item.getMerchant()))
                                    .setRelease(item.getReservation())
                                    .build());
                } else {
                    call(Requests.fence(item).setAfterMs(answer.getTimeMs()), _ -> {});
                }
            }
        });
    }

    private void relay(int source) {
        call(source, Requests.pull(), pulled -> {
            for (Parcel whole : pulled.getFindings().getPulled().getParcelsList()) {
                Parcel parcel = whole.toBuilder()
                        .clearSends()
                        .addAllSends(whole.getSendsList().subList(0, 1 + random.nextInt(whole.getSendsCount())))
                        .build();
                call(
                        parcel.getDestination(),
                        Requests.deliver(parcel).setAfterMs(pulled.getTimeMs()),
                        receipts ->
                                call(source, Requests.acknowledge(receipts).setAfterMs(receipts.getTimeMs()), _ -> {}));
            }
        });
    }

    /** One group after another, in two rounds, while all else goes on. */
    private void readProgress(List<Progress> readings) {
        int size = cluster.size();
        if (readings.size() < (bug == Bug.ONE_ROUND_OF_PROGRESS ? size : 2 * size)) {
            Request.Builder query = Requests.query(Query.newBuilder().setProgress(Nothing.getDefaultInstance()));
            readings.add(cluster.ask(size - 1 - readings.size() % size, query, 0)
                    .getFindings()
                    .getProgress());
            (random.nextInt(10) == 0 ? delayed : inFlight).add(() -> readProgress(readings));
        } else if (IntStream.range(size, readings.size())
                .allMatch(i ->
                        readings.get(i).getPassedOn() == readings.get(i - size).getPassedOn())) {
            long through = readings.stream()
                    .limit(size)
                    .mapToLong(Progress::getSentBeforeMs)
                    .min()
                    .orElseThrow();
            for (Party owner : PARTIES) {
                Account account = cluster.find(Requests.about(owner).setAccount(Nothing.getDefaultInstance()))
                        .getAccount();
                completeness.add(new Completeness(owner, (int) account.getSequence(), through));
            }
        }
    }

    private void call(Request.Builder request, Consumer<Answer> answered) {
        call(cluster.homeOf(ModelGroup.ownerOf(request.build()).orElseThrow()), request, answered);
    }

    private void call(int group, Request.Builder request, Consumer<Answer> answered) {
        post(() -> {
            Answer answer = cluster.ask(group, request, nowMs + skewMs[group]);
            post(() -> answered.accept(answer));
        });
    }

    private void post(Runnable message) {
        int fate = random.nextInt(25);
        if (fate > 1) {
            inFlight.add(message);
        }
        if (fate == 1 || fate == 2) {
            delayed.add(message);
        }
        if (fate == 3) {
            inFlight.add(message);
        }
    }

    private String anyKey() {
        return "k" + (checkouts.size() / 8 + random.nextInt(KEYS));
    }

    private int anyGroup() {
        return random.nextInt(cluster.size());
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
