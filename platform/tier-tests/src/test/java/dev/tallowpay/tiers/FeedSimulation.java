package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.FeedQuery;
import dev.tallowpay.store.api.v4.Seal;
import dev.tallowpay.tiers.FeedReader.Seen;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Readers follow the feed in small pages while shards sell, seal, archive, restart, pass slots on, set their clocks and go back to
 * old data. What they get is held against each merchant's own events.
 */
final class FeedSimulation implements AutoCloseable {
    private static final Duration LONGEST_MOVE = Duration.ofSeconds(2);

    /** Three share a slot. */
    private static final List<String> MERCHANTS = Stream.concat(
                    Stream.iterate(0, n -> n + 1)
                            .map(n -> "merchant:n" + n)
                            .filter(name -> Placement.slotOf(name) == Placement.slotOf("merchant:n0"))
                            .limit(3),
                    IntStream.range(0, 7).mapToObj(n -> "merchant:m" + n))
            .toList();

    private record Sale(String merchant, String order) {}

    private record Move(String merchant, int target) {}

    private final World world;
    private final Random random;
    private final Path folder;
    private final List<FeedJudge> judges = Stream.of(
                    new FeedReader(0, 1), new FeedReader(0, 1), new FeedReader(0, 2), new FeedReader(1, 2))
            .map(FeedJudge::new)
            .toList();

    private final List<Sale> sales = new ArrayList<>();
    private final List<Shard.Rollback> copies = new ArrayList<>();
    private final List<Move> movesSinceCopies = new ArrayList<>();
    private long movesEndedMs = Long.MIN_VALUE;
    private int numbers;

    /** @param planted what the network does to each query; anything but the identity plants a bug */
    FeedSimulation(long seed, Path folder, UnaryOperator<FeedQuery.Builder> planted) throws IOException {
        this.folder = folder;
        world = new World(seed, 1, 2, 2, World.PRICING, true);
        random = world.random;
        world.addShard();
        for (Shard shard : world.shards) {
            shard.feedQueries = query -> planted.apply(query.setBytes(1 << random.nextInt(6, 15)));
        }
        MERCHANTS.forEach(merchant -> world.ask(Calls.setPrice(merchant, "price", "tea", 1)));
    }

    /** With losses, the last step is one. */
    void run(int steps, boolean losses) throws IOException {
        for (int step = 0; step < steps; step++) {
            Shard shard = any(world.shards);
            int roll = random.nextInt(1_000);
            if (roll < 450) {
                trade();
            } else if (roll < 820) {
                // The second is seldom near the end.
                read(judges.get(random.nextInt(20) == 0 ? 1 : any(List.of(0, 2, 3))));
            } else if (roll < 870) {
                shard.command(Command.newBuilder().setSeal(Seal.getDefaultInstance()));
            } else if (roll < 880) {
                shard.archiveAll();
            } else if (roll < 888) {
                shard.restart();
            } else if (roll < 905 && (step / 300) % 2 == 0) {
                move(anyMove());
            } else if (roll < 920) {
                shard.clockAheadMs = random.nextInt(-3_000, 3_000);
            } else if (roll < 932 && losses) {
                loseHistory();
            } else {
                world.time.pass(Duration.ofMillis(random.nextInt(300)));
            }
        }
        if (losses) {
            do {
                loseHistory();
            } while (!copies.isEmpty());
        }
        world.time.pass(Duration.ofSeconds(5));
        judges.forEach(this::readToTheEnd);
        assertThat(truth().size()).isGreaterThan(steps / 5);
    }

    /** Readers who have lain idle since some time around a cut come back after its restore, and a shard's removal. */
    void restoreAndRemoveAShard() throws IOException {
        world.time.pass(LONGEST_MOVE);
        world.shards.forEach(shard -> shard.clockAheadMs += random.nextBoolean() ? -5_000 : 5_000);
        sellAtHome(random.nextInt(4));
        judges.stream().filter(_ -> random.nextBoolean()).forEach(this::catchUp);
        World.Cut cut = world.cut(folder);
        judges.forEach(FeedJudge::copied);
        movesSinceCopies.clear();
        sellAtHome(random.nextInt(3));
        if (random.nextBoolean()) {
            move(anyMove());
            world.time.pass(LONGEST_MOVE);
        }
        judges.stream().filter(_ -> random.nextBoolean()).forEach(this::catchUp);

        world.shards.forEach(shard -> shard.clockAheadMs -= 20_000);
        world.restore(cut);
        Set<Seen> kept = truth();
        judges.forEach(judge -> judge.wentBack(kept));
        makeMovesAgain();
        sellAtHome(random.nextInt(3));
        world.removeShard(2);
        judges.forEach(FeedJudge::shardRemoved);

        judges.forEach(this::readToTheEnd);
    }

    int sum(ToIntFunction<FeedJudge> count) {
        return judges.stream().mapToInt(count).sum();
    }

    private Move anyMove() {
        String merchant = any(MERCHANTS);
        return new Move(merchant, (world.holderOf(merchant) + random.nextInt(1, 3)) % 3);
    }

    private void move(Move move) {
        world.move(move.merchant, move.target);
        movesSinceCopies.add(move);
        movesEndedMs = world.nowMs() + LONGEST_MOVE.toMillis();
    }

    private void trade() {
        if (!sales.isEmpty() && random.nextInt(6) == 0) {
            Sale sale = any(sales);
            send(Calls.refund(sale.merchant, "r" + numbers++, sale.order, 1), sale.merchant);
        } else if (random.nextInt(15) == 0) {
            send(Calls.payout(any(MERCHANTS), "p" + numbers++, "operator:bank", 1), "");
        } else {
            boolean rush = random.nextInt(60) == 0;
            for (int i = rush ? 200 : random.nextInt(1, 4); i > 0; i--) {
                String merchant = any(rush ? MERCHANTS.subList(0, 3) : MERCHANTS);
                Request.Builder checkout =
                        Calls.checkout("shopper:s" + random.nextInt(30), "k" + numbers++, merchant, "tea", 2, 2);
                checkout.getCheckoutBuilder().setReference("x".repeat(random.nextInt(128)));
                send(checkout, merchant);
            }
        }
    }

    private void send(Request.Builder write, String merchant) {
        world.send(0, write, World.BUDGET, reply -> {
            if (reply instanceof Reply.Answer && World.answer(reply).hasReceipt()) {
                sales.add(new Sale(merchant, World.answer(reply).getReceipt().getOrderId()));
            }
        });
    }

    /** Returns whether it has reached the end. */
    private boolean read(FeedJudge judge) {
        boolean afterALoss = judge.isInDoubt();
        return read(judge, random.nextInt(8) == 0 ? truthOf(judge.reader) : Set.of())
                && (!afterALoss || read(judge, truthOf(judge.reader)));
    }

    private boolean read(FeedJudge judge, Set<Seen> due) {
        long askedMs = world.nowMs();
        if (!(world.attempt(0, judge.reader.request()) instanceof Reply.Answer answer)) {
            return false;
        }
        Response response = World.answer(answer);
        if (response.getRejection().getReason() == Rejection.Reason.UNKNOWN_CURSOR) {
            judge.refused(movesEndedMs);
        }
        if (!response.hasFeed()) {
            return false;
        }
        judge.take(response.getFeed(), due, askedMs);
        return !response.getFeed().getMore();
    }

    private void catchUp(FeedJudge judge) {
        for (int pages = 0; !read(judge); pages++) {
            assertThat(pages).as("pages until the end").isLessThan(5_000);
            // The events of a millisecond come only once it is over, and the clocks may be far behind.
            world.shards.forEach(shard -> shard.clockAheadMs += 200);
        }
    }

    private void readToTheEnd(FeedJudge judge) {
        catchUp(judge);
        assertThat(judge.reader.seen.equals(truthOf(judge.reader)))
                .as("all events, and no other")
                .isTrue();
        assertThat(judge.reader.ids).as("an id for each").hasSameSizeAs(judge.reader.seen);
    }

    /** A short loss is the harder one to tell, since the readers' latest events lie close to its beginning. */
    private void loseHistory() throws IOException {
        if (!copies.isEmpty()) {
            goBack();
            return;
        }
        world.time.pass(LONGEST_MOVE);
        // A shard's time then stands still, or is ahead of the others'.
        world.shards.forEach(shard -> shard.clockAheadMs += random.nextBoolean() ? -5_000 : 5_000);
        sellAtHome(random.nextInt(4));
        switch (random.nextInt(4)) {
            case 0 -> {
                copy();
                sellAtHome(random.nextInt(3));
                readAndGoBack();
            }
            case 1 -> {
                Move move = anyMove();
                world.shards.get(move.target).endMillisecond();
                MERCHANTS.stream()
                        .filter(merchant -> world.holderOf(merchant) == move.target)
                        .findFirst()
                        .ifPresent(this::sellAtHome);
                copy();
                move(move);
                world.time.pass(LONGEST_MOVE);
                readAndGoBack();
            }
            default -> {
                copy();
                sellAtHome(random.nextInt(3));
            }
        }
    }

    private void copy() throws IOException {
        for (Shard shard : world.shards) {
            copies.add(shard.copyTo(folder.resolve("copy-" + numbers++)));
        }
        movesSinceCopies.clear();
        judges.forEach(FeedJudge::copied);
    }

    private void readAndGoBack() throws IOException {
        judges.stream().filter(_ -> random.nextBoolean()).forEach(this::catchUp);
        goBack();
    }

    /** The shopper is on the merchant's shard, so the event is posted at once. */
    private void sellAtHome(int sales) {
        for (int i = 0; i < sales; i++) {
            sellAtHome(any(MERCHANTS));
        }
    }

    private void sellAtHome(String merchant) {
        String shopper = Stream.iterate(0, n -> n + 1)
                .map(n -> "shopper:h" + n)
                .filter(name -> Placement.slotOf(name) == Placement.slotOf(merchant))
                .findFirst()
                .orElseThrow();
        world.attempt(0, Calls.checkout(shopper, "k" + numbers++, merchant, "tea", 2, 2));
    }

    private void goBack() throws IOException {
        world.ledgers.forEach(ledger -> ledger.host().kill());
        world.time.pass(World.BUDGET);
        // A shard that has lost slots would need them shipped again.
        int one = random.nextInt(copies.size());
        boolean all = movesSinceCopies.stream().anyMatch(move -> move.target == one) || random.nextBoolean();
        for (Shard.Rollback copy : all ? copies : List.of(copies.get(one))) {
            copy.run();
        }
        copies.clear();
        if (random.nextInt(4) > 0) {
            world.shards.forEach(shard -> shard.clockAheadMs -= 20_000);
        }
        world.shards.forEach(Shard::elect);
        world.restartLedger(0);
        world.restartLedger(1);
        world.restartPricing(0, World.PRICING);
        for (int round = 0; round < 3 && !all; round++) {
            world.time.pass(Duration.ofSeconds(1));
            world.shards.forEach(
                    shard -> shard.command(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance())));
        }
        Set<Seen> kept = truth();
        judges.forEach(judge -> judge.wentBack(kept));
        if (all && random.nextInt(4) > 0) {
            makeMovesAgain();
        }
    }

    private void makeMovesAgain() {
        for (Move move : List.copyOf(movesSinceCopies)) {
            if (world.holderOf(move.merchant) != move.target) {
                sellAtHome(move.merchant);
                move(move);
                world.time.pass(LONGEST_MOVE);
            }
        }
    }

    private Set<Seen> truthOf(FeedReader reader) {
        return truth().stream().filter(event -> reader.reads(event.merchant())).collect(Collectors.toSet());
    }

    private Set<Seen> truth() {
        Set<Seen> all = new HashSet<>();
        for (String merchant : MERCHANTS) {
            Events page = Events.getDefaultInstance();
            do {
                page = eventsOf(merchant, page.getNext());
                page.getEventsList().stream()
                        .filter(event -> event.getEntry().getKind() != Entry.Kind.PAYOUT)
                        .forEach(event -> all.add(new Seen(merchant, event.getSequence(), event.getEntry())));
            } while (page.getMore());
        }
        return all;
    }

    /** While its slot is on the way, that takes time. */
    private Events eventsOf(String merchant, long after) {
        for (int tries = 0; ; tries++) {
            Optional<Events> page = world.shards.get(world.holderOf(merchant)).eventsOf(merchant, after);
            if (page.isPresent()) {
                return page.get();
            }
            assertThat(tries).as("tries until the slot is open").isLessThan(2_000);
            world.time.pass(Duration.ofMillis(5));
        }
    }

    private <T> T any(List<T> among) {
        return among.get(random.nextInt(among.size()));
    }

    @Override
    public void close() throws IOException {
        world.close();
    }
}
