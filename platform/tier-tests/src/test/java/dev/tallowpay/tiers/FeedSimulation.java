package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.FeedTracks;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Strand;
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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Readers follow the feed in small pages while shards sell, seal, archive, restart, pass slots on, set their clocks and go back to
 * old data. What they get is held against each merchant's own events.
 */
final class FeedSimulation implements AutoCloseable {
    private static final int STEPS = 1_500;

    /** Three share a slot. */
    private static final List<String> MERCHANTS = Stream.concat(
                    Stream.iterate(0, n -> n + 1)
                            .map(n -> "merchant:n" + n)
                            .filter(name -> Placement.slotOf(name) == Placement.slotOf("merchant:n0"))
                            .limit(3),
                    IntStream.range(0, 7).mapToObj(n -> "merchant:m" + n))
            .toList();

    private record Sale(String merchant, String order) {}

    int cursorsLost;
    int cursorsKept;

    private final World world;
    private final Random random;
    private final Path folder;
    private final List<FeedReader> readers =
            List.of(new FeedReader(0, 1), new FeedReader(0, 1), new FeedReader(0, 2), new FeedReader(1, 2));

    /** They have had an event that is gone, and must be told. */
    private final Set<FeedReader> misled = new HashSet<>();

    /** They have not read to the end since the latest loss. */
    private final Set<FeedReader> inDoubt = new HashSet<>();

    private final List<Sale> sales = new ArrayList<>();
    private final List<Shard.Rollback> copies = new ArrayList<>();
    private final Set<String> everMoved = new HashSet<>();
    private boolean movedSinceCopies;
    private boolean wentBack;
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

    void run(boolean losses) throws IOException {
        for (int step = 0; step < STEPS; step++) {
            Shard shard = any(world.shards);
            int roll = random.nextInt(1_000);
            if (roll < 450) {
                trade();
            } else if (roll < 820) {
                // The second is seldom near the end.
                read(readers.get(random.nextInt(20) == 0 ? 1 : any(List.of(0, 2, 3))));
            } else if (roll < 870) {
                shard.command(Command.newBuilder().setSeal(Seal.getDefaultInstance()));
            } else if (roll < 880) {
                shard.archiveAll();
            } else if (roll < 888) {
                shard.restart();
            } else if (roll < 905 && (step / 300) % 2 == 0) {
                String merchant = any(MERCHANTS);
                world.move(merchant, (world.holderOf(merchant) + random.nextInt(1, 3)) % 3);
                MERCHANTS.stream()
                        .filter(other -> Placement.slotOf(other) == Placement.slotOf(merchant))
                        .forEach(everMoved::add);
                movedSinceCopies = true;
            } else if (roll < 920) {
                shard.clockAheadMs = random.nextInt(-3_000, 3_000);
            } else if (roll < 932 && losses) {
                copyOrGoBack();
            } else {
                world.time.pass(Duration.ofMillis(random.nextInt(300)));
            }
        }
        world.time.pass(Duration.ofSeconds(5));
        readers.forEach(this::readToTheEnd);
        assertThat(truth().size()).isGreaterThan(300);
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
    private boolean read(FeedReader reader) {
        Set<Seen> due = random.nextInt(8) == 0 ? truthOf(reader) : Set.of();
        if (!(world.attempt(0, reader.request()) instanceof Reply.Answer answer)) {
            return false;
        }
        Response response = World.answer(answer);
        if (response.getRejection().getReason() == Rejection.Reason.UNKNOWN_CURSOR) {
            assertThat(misled.remove(reader)
                            || (inDoubt.contains(reader) && (witnessHasMoved(reader) || slotIsElsewhere(reader))))
                    .as("a refused cursor has lost an event")
                    .isTrue();
            reader.beginAgain();
            inDoubt.remove(reader);
            cursorsLost++;
        }
        if (!response.hasFeed()) {
            return false;
        }
        if (misled.contains(reader)) {
            reader.forgetOrder();
        }
        reader.take(response.getFeed());
        assertThat(wentBack || reader.repeats == 0)
                .as("no repeat without a loss")
                .isTrue();
        if (!response.getFeed().getMore()) {
            assertThat(misled).as("a loss is told before the end").doesNotContain(reader);
            inDoubt.remove(reader);
            assertThat(reader.seen.containsAll(due))
                    .as("the end has all earlier events")
                    .isTrue();
        }
        return !response.getFeed().getMore();
    }

    /** Its group then cannot tell whether more than ticks were lost. */
    private boolean witnessHasMoved(FeedReader reader) {
        return reader.request().getReadFeed().getAfter().getTracksList().stream()
                .anyMatch(track ->
                        everMoved.contains("merchant:" + track.getWitness().getMerchant()));
    }

    /** Its group then cannot tell how far back that slot must be read again. */
    private boolean slotIsElsewhere(FeedReader reader) {
        return reader.request().getReadFeed().getAfter().getTracksList().stream()
                .anyMatch(track -> everMoved.stream()
                        .anyMatch(merchant -> world.holderOf(merchant) != track.getGroup()
                                && Strand.slotsOf(FeedTracks.strandsOf(track)).get(Placement.slotOf(merchant))));
    }

    private void readToTheEnd(FeedReader reader) {
        for (int pages = 0; !read(reader); pages++) {
            assertThat(pages).as("pages until the end").isLessThan(5_000);
        }
        assertThat(reader.seen.equals(truthOf(reader)))
                .as("all events, and no other")
                .isTrue();
    }

    private void copyOrGoBack() throws IOException {
        if (copies.isEmpty()) {
            world.time.pass(Duration.ofSeconds(2));
            for (Shard shard : world.shards) {
                shard.endMillisecond();
                copies.add(shard.copyTo(folder.resolve("copy-" + numbers++)));
            }
            movedSinceCopies = false;
            return;
        }
        world.ledgers.forEach(ledger -> ledger.host().kill());
        world.time.pass(World.BUDGET);
        boolean all = movedSinceCopies || random.nextBoolean();
        for (Shard.Rollback copy : all ? copies : List.of(any(copies))) {
            copy.run();
        }
        copies.clear();
        wentBack = true;
        inDoubt.addAll(readers);
        if (random.nextBoolean()) {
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
        for (FeedReader reader : readers) {
            if (kept.containsAll(reader.seen)) {
                cursorsKept++;
            } else {
                misled.add(reader);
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
