package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.FeedSlice;
import dev.tallowpay.domain.FeedTracks;
import dev.tallowpay.domain.OrderRef;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Events;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.MoveStep;
import dev.tallowpay.store.api.v4.OrderLine;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Reopen;
import dev.tallowpay.store.api.v4.Seal;
import dev.tallowpay.store.requests.TickRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator reads. {@link FeedSimulationTest} has the rest. */
class FeedTest extends Shop {
    private final FeedReader reader = new FeedReader(0, 1);
    private final List<Reply> replies = new ArrayList<>();

    FeedTest() throws IOException {}

    @Test
    void anOperatorSeesAnOrderAsItsMerchantDoesBeforeAndAfterItHasSettled() {
        String order = place(buyTea("k", 2, 200));
        assertThat(anyOrder(order).getOrder().getCounterparty().getShopper()).isEqualTo(shopper.split(":", 2)[1]);
        settle();
        world.ask(Calls.refund(merchant, "r", order, 50));

        Response seen = anyOrder(order);
        assertThat(seen.getSeenBy()).isEqualTo(merchant);
        assertThat(seen.getOrder())
                .isEqualTo(world.ask(Calls.order(merchant, order)).getOrder());
        assertThat(seen.getOrder().getStatus().getRefunded()).isEqualTo(50);
        assertThat(List.of("none", order + "x", order.substring(0, 16) + "AAAA" + order.substring(20)))
                .allMatch(id -> anyOrder(id).getRejection().getReason() == Rejection.Reason.UNKNOWN_ORDER);
    }

    @Test
    void aShardThatIsDownHoldsUpOnlyItsOwnMerchants() {
        String other = world.subjectOn(0, "merchant:o");
        world.ask(Calls.setPrice(other, "p", "tea", 100));
        place(buyTea("k1", 1, 100));
        place(Calls.checkout(shopper, "k2", other, "tea", 1, 100));
        settle();
        world.shardOf(merchant).freeze();

        FeedSlice page = world.ask(reader.request()).getFeed();
        reader.take(page);
        assertThat(reader.seen).extracting(FeedReader.Seen::merchant).containsExactly(other);
        assertThat(page.getMore()).isTrue();
        assertThat(world.attempt(0, reader.request())).isNotInstanceOf(Reply.Answer.class);

        world.shardOf(merchant).thaw();
        readToTheEnd();
        assertThat(reader.seen).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCursorOutlivesAGroupUnlessItsEventsWentWithIt(boolean restored, @TempDir Path dir) throws IOException {
        place(buyTea("before", 1, 100));
        settle();
        List<Shard.Rollback> copies = copyAll(dir);
        world.addShard();
        moveTheMerchantTo(2);
        place(buyTea("read", 1, 100));
        settle();
        readToTheEnd();
        place(buyTea("unread", 1, 100));
        moveTheMerchantTo(0);
        world.listShards(2);

        if (restored) {
            for (Shard.Rollback copy : copies) {
                copy.run();
            }
            world.restartLedger(0);
            world.restartLedger(1);
            assertThat(rejection(reader.request())).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
        } else {
            readToTheEnd();
            assertThat(reader.seen).extracting(FeedReader.Seen::sequence).containsExactlyInAnyOrder(1L, 2L, 3L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLossIsToldWhetherItBeginsInTheMillisecondOfASaleOrAfterIt(boolean apart, @TempDir Path dir)
            throws IOException {
        loseTheSecondOfTwoSales(apart, dir);

        assertThat(rejection(reader.request())).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
    }

    @Test
    void soItIsOnceTheShardHasBeenRemoved(@TempDir Path dir) throws IOException {
        loseTheSecondOfTwoSales(false, dir);
        restore(List.of());
        AcceptedLosses.accept(world, world.shards.get(1));
        removeTheMerchantsShard();

        assertRefusedBeforeTheEnd();
    }

    /** The cut is one that knows only a time before its true one, as that of an earlier release's backup does. */
    @Test
    void soItIsIfThatLossWasARestore(@TempDir Path dir) throws IOException {
        List<Shard.Rollback> copies = new ArrayList<>();
        sellTwiceInOneMillisecond(() -> copies.addAll(copyAll(dir)));
        long soldMs = world.shards.get(1).timeMs();
        world.shards.get(1).clockAheadMs = 0;
        settle();
        readToTheEnd();

        world.restore(new World.Cut(copies, soldMs - 1, List.of()));
        removeTheMerchantsShard();

        assertRefusedBeforeTheEnd();
    }

    /** The group's time would else be the reader's, though the merchant is back on one whose clock is behind. */
    @Test
    void aRestoreThatHasUndoneAMoveIsToldOnceItsTargetIsRemoved(@TempDir Path dir) throws IOException {
        world.addShard();
        World.Cut cut = world.cut(dir);
        settle();
        moveTheMerchantTo(2);
        readToTheEnd();

        world.shards.forEach(shard -> shard.clockAheadMs = -60_000);
        world.restore(cut);
        place(Calls.checkout(world.subjectOn(1, "shopper:near"), "after", merchant, "tea", 1, 100));
        moveTheMerchantTo(2);
        world.removeShard(2);

        assertRefusedBeforeTheEnd();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCursorFromBeforeTwoRestoresOrFromBetweenThemOutlivesItsShard(boolean between, @TempDir Path dir)
            throws IOException {
        sellTwiceInOneMillisecond(() -> {});
        world.shards.get(1).clockAheadMs = 0;
        settle();
        readToTheEnd();
        world.restore(world.cut(dir));
        settle();
        if (between) {
            place(buyTea("between", 1, 100));
            settle();
            readToTheEnd();
        }
        world.restore(world.cut(dir));
        place(buyTea("after", 1, 100));
        settle();

        removeTheMerchantsShard();
        readToTheEnd();

        assertThat(reader.seen).hasSize(between ? 4 : 3);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aCreditThatARestorePostsAgainInTheSameMillisecondDoesNotPassForTheLostOne(
            boolean readInAnotherRestore, boolean removed, @TempDir Path dir) throws IOException {
        Shard merchants = world.shards.get(1);
        String other = world.subjectOn(1, "merchant:o");
        world.ask(Calls.setPrice(other, "p", "tea", 100));
        place(buyTea("earlier", 1, 100));
        settle();
        merchants.host.freeze();
        place(buyTea("k", 1, 100));
        World.Cut cut = world.cut(dir);
        if (readInAnotherRestore) {
            world.restore(new World.Cut(
                    world.cut(Files.createDirectory(dir.resolve("same"))).copies(), cut.timeMs(), List.of()));
        }
        sellDirectly(merchants, other);
        long postedMs = world.nowMs() + 60_000;
        deliverAt(postedMs, merchants);
        readToTheEnd();
        Optional<Events> first = merchants.eventsOf(merchant, 0);

        merchants.host.freeze();
        world.restore(cut);
        deliverAt(postedMs, merchants);

        assertThat(merchants.eventsOf(merchant, 0)).isEqualTo(first);
        assertThat(reader.seen).hasSize(3);
        if (removed) {
            removeTheMerchantsShard();
        }
        assertRefusedBeforeTheEnd();
    }

    /** The shard need not be reachable. */
    private void sellDirectly(Shard shard, String seller) {
        var sale = dev.tallowpay.store.api.v4.Request.newBuilder().setOpeningCredit(World.OPENING_CREDIT);
        sale.getCommandBuilder()
                .getWriteBuilder()
                .setOwner(Names.shopper(Party.SHOPPER.id(world.subjectOn(1, "shopper:near"))))
                .setKey(Key.newBuilder().setText(Names.text("lost")))
                .setEpoch(1)
                .getCheckoutBuilder()
                .setMerchant(Party.MERCHANT.id(seller))
                .addLines(OrderLine.newBuilder().setSku("tea").setQuantity(1).setPrice(100));
        assertThat(Trusted.parse(Answer.parser(), shard.serve(sale.build().toByteArray())))
                .matches(answer -> answer.getDecision().hasApplied());
    }

    @Test
    void aCursorFromLostHistoryGoesOnIfBothEventsOfItsLastMillisecondSurvive(@TempDir Path dir) throws IOException {
        Shard shard = world.shards.get(1);
        sellTwiceInOneMillisecond(() -> {});
        List<Shard.Rollback> copies = copyAll(dir);
        shard.clockAheadMs = 0;
        settle();
        readToTheEnd();

        restore(copies);
        place(buyTea("after", 1, 100));
        settle();
        readToTheEnd();

        assertThat(reader.seen).hasSize(3);
    }

    /** Expected to fail: see "Needless 400s" in journal/feed.md. It passes for as long as the bug shows. */
    @Tag("known-issue")
    @Test
    void aPartThatIsSplitOffIsRefusedForTheEventsOfAnother(@TempDir Path dir) throws IOException {
        Shard.Rollback copy = world.shards.get(1).copyTo(dir.resolve("copy"));
        place(Calls.checkout(world.subjectOn(1, "shopper:near"), "lost", merchant, "tea", 1, 100));
        settle();
        readToTheEnd();
        copy.run();
        world.shards.get(1).elect();

        Request.Builder others = reader.request();
        BitSet slots = FeedTracks.slotsOfPart(0, 1);
        slots.clear(Placement.slotOf(merchant));
        others.getReadFeedBuilder()
                .setAfter(new FeedTracks(others.getReadFeed().getAfter())
                        .within(slots)
                        .toCursor());

        assertThat(rejection(others)).as("this known issue seems cured").isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
    }

    @Test
    void aCursorThatHasReadSinceALossOutlivesItsShardsRemoval() throws IOException {
        AcceptedLosses.accept(world, world.shards.get(1));
        sellTwiceInOneMillisecond(() -> {});
        world.shards.get(1).clockAheadMs = 0;
        settle();
        readToTheEnd();
        removeTheMerchantsShard();

        readToTheEnd();
        assertThat(reader.seen).hasSize(2);
    }

    private void removeTheMerchantsShard() {
        world.removeShard(1);
    }

    private void assertRefusedBeforeTheEnd() {
        for (int pages = 0; pages < 5 && world.ask(reader.request()).hasFeed(); pages++) {
            FeedSlice page = world.ask(reader.request()).getFeed();
            assertThat(page.getMore()).isTrue();
            reader.take(page);
        }
        assertThat(rejection(reader.request())).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
    }

    @Test
    void aSaleThatIsDeliveredOrRestoredAgainKeepsItsId(@TempDir Path dir) throws IOException {
        Request.Builder room = Calls.setPrice(merchant, "room", "room", 100);
        room.getSetPriceBuilder().setHoldS(600);
        world.ask(room);
        Shard merchants = world.shards.get(1);
        Shard.Rollback unsold = merchants.copyTo(dir.resolve("unsold"));
        world.ask(Calls.capture(
                merchant, "c", placeAndSettle(Calls.checkout(shopper, "held", merchant, "room", 1, 100)), 60));
        settle();
        merchants.host.freeze();
        place(buyTea("on its way", 1, 100));
        Shard.Rollback undelivered = world.shards.getFirst().copyTo(dir.resolve("undelivered"));
        merchants.host.thaw();
        world.time.pass(Duration.ofSeconds(5));
        Set<String> ids = idsOfAllEvents();

        restore(List.of(unsold, undelivered));
        AcceptedLosses.accept(world, merchants);
        assertThat(AcceptedLosses.reconcile(world, dir)).isEmpty();
        settle();

        assertThat(ids).hasSize(3).isEqualTo(idsOfAllEvents());
    }

    private String placeAndSettle(Request.Builder checkout) {
        String order = place(checkout);
        settle();
        return order;
    }

    private Set<String> idsOfAllEvents() {
        reader.beginAgain();
        readToTheEnd();
        return Set.copyOf(reader.ids);
    }

    @Test
    void aCursorIsRefusedIfItsSlotHasMovedAndWasThenGivenUp(@TempDir Path dir) throws IOException {
        place(buyTea("k", 1, 100));
        settle();
        readToTheEnd();
        Shard target = world.shards.getFirst();
        Shard.Rollback copy = target.copyTo(dir.resolve("copy"));
        moveTheMerchantTo(0);
        Placement latest = target.placement();

        copy.run();
        target.command(Command.newBuilder()
                .setMove(MoveStep.newBuilder()
                        .setReopen(Reopen.newBuilder()
                                .setSlots(latest.slotsOf(0).toBytes())
                                .setPlacement(latest.toBytes()))));
        assertThat(target.eventsOf(merchant, 0).orElseThrow().getEventsList()).isEmpty();
        assertThat(reader.seen).hasSize(1);

        assertRefusedBeforeTheEnd();
        reader.beginAgain();
        readToTheEnd();
    }

    /** The reader has had both. The lost one has the lower slot, and so came first. */
    private void loseTheSecondOfTwoSales(boolean apart, Path dir) throws IOException {
        Shard shard = world.shards.get(1);
        List<Shard.Rollback> copies = new ArrayList<>();
        String second = sellTwiceInOneMillisecond(() -> {
            if (apart) {
                shard.endMillisecond();
            }
            copies.add(shard.copyTo(dir.resolve("copy")));
        });
        shard.clockAheadMs = 0;
        settle();
        readToTheEnd();
        assertThat(reader.seen).hasSize(2);

        copies.getFirst().run();
        shard.elect();
        assertThat(shard.eventsOf(second, 0).orElseThrow().getEventsList()).isEmpty();
    }

    private interface Interlude {
        void run() throws IOException;
    }

    /** Returns the second seller, and leaves the shard's clock behind. */
    private String sellTwiceInOneMillisecond(Interlude between) throws IOException {
        List<String> sellers = Stream.of(merchant, world.subjectOn(1, "merchant:o"))
                .sorted(Comparator.comparingInt(Placement::slotOf))
                .toList();
        sellers.forEach(seller -> world.ask(Calls.setPrice(seller, "jam", "jam", 100)));
        String buyer = world.subjectOn(1, "shopper:near");
        settle();
        // A group's time stands still while its clock is behind.
        world.shards.get(1).clockAheadMs = -10_000;
        place(Calls.checkout(buyer, "first", sellers.getLast(), "jam", 1, 100));
        between.run();
        place(Calls.checkout(buyer, "second", sellers.getFirst(), "jam", 1, 100));
        return sellers.getFirst();
    }

    @Test
    void aCreditThatIsPostedAgainInTheSameMillisecondDoesNotPassForTheLostOne(@TempDir Path dir) throws IOException {
        Shard merchants = world.shards.get(1);
        String other = world.subjectOn(1, "merchant:o");
        world.ask(Calls.setPrice(other, "p", "tea", 100));
        settle();
        Shard.Rollback unsold = merchants.copyTo(dir.resolve("unsold"));
        place(Calls.checkout(world.subjectOn(1, "shopper:near"), "lost", other, "tea", 1, 100));
        long postedMs = world.nowMs() + 60_000;
        merchants.host.freeze();
        place(buyTea("k", 1, 100));
        Shard.Rollback undelivered = world.shards.getFirst().copyTo(dir.resolve("undelivered"));
        deliverAt(postedMs, merchants);
        readToTheEnd();
        Optional<Events> first = merchants.eventsOf(merchant, 0);

        merchants.host.freeze();
        restore(List.of(unsold, undelivered));
        merchants.command(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()));
        deliverAt(postedMs, merchants);

        assertThat(merchants.eventsOf(merchant, 0)).isEqualTo(first);
        assertThat(reader.seen).hasSize(2);
        assertThat(rejection(reader.request())).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
    }

    /** The shard is frozen. Its time is ahead of the clocks, and so stands still. */
    private void deliverAt(long timeMs, Shard shard) {
        shard.serve(TickRequest.noEarlierThan(timeMs).build().toByteArray());
        shard.host.thaw();
        world.time.pass(Duration.ofSeconds(5));
        shard.endMillisecond();
    }

    @Test
    void aSaleAfterALossComesThoughItsClockIsBehind(@TempDir Path dir) throws IOException {
        sellAfterALoss(false, dir);

        readToTheEnd();
        assertThat(reader.seen).map(FeedReader.Seen::merchant).contains(merchant);
    }

    @Test
    void ifTheLossHasUndoneAMoveTheCursorIsRefused(@TempDir Path dir) throws IOException {
        sellAfterALoss(true, dir);

        assertThat(rejection(reader.request())).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
    }

    @Test
    void soItIsOnceThatMoveHasBeenMadeAgain(@TempDir Path dir) throws IOException {
        sellAfterALoss(true, dir);
        moveTheMerchantTo(0);

        assertThat(rejection(reader.request())).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
    }

    @Test
    void soItIsIfTheLossHasUndoneTheGroupOnWhichItWasRead(@TempDir Path dir) throws IOException {
        List<Shard.Rollback> copies = copyAll(dir);
        world.addShard();
        moveTheMerchantTo(2);
        readToTheEnd();

        world.shards.get(2).host.freeze();
        world.listShards(2);
        restore(copies);
        for (int pages = 0; pages < 3 && world.ask(reader.request()).hasFeed(); pages++) {
            reader.take(world.ask(reader.request()).getFeed());
        }
        assertThat(rejection(reader.request())).isEqualTo(Rejection.Reason.UNKNOWN_CURSOR);
    }

    @Test
    void aCursorFromBeforeALossGoesOnWithoutARepeatWhateverHasMoved(@TempDir Path dir) throws IOException {
        place(buyTea("before", 1, 100));
        moveTheMerchantTo(0);
        readToTheEnd();
        List<Shard.Rollback> copies = copyAll(dir);
        place(buyTea("lost", 1, 100));
        moveTheMerchantTo(1);

        world.shards.forEach(shard -> shard.clockAheadMs = -20_000);
        restore(copies);
        place(buyTea("after", 1, 100));
        moveTheMerchantTo(1);
        world.shards.forEach(shard -> shard.clockAheadMs = 0);
        readToTheEnd();
        assertThat(reader.seen).extracting(FeedReader.Seen::sequence).containsExactlyInAnyOrder(1L, 2L);
        assertThat(reader.repeats).isZero();
    }

    @Test
    void slotsThatHaveMovedToAShardThatIsDownGet503() {
        readToTheEnd();
        moveTheMerchantTo(0);
        place(buyTea("k", 1, 100));
        settle();
        world.shards.get(0).host.freeze();
        assertThat(world.attempt(0, reader.request())).isNotInstanceOf(Reply.Answer.class);

        world.shards.get(0).host.thaw();
        readToTheEnd();
        assertThat(reader.seen).hasSize(1);
    }

    /** Another merchant sells before the loss, and ours after it, at an earlier time. */
    private void sellAfterALoss(boolean moves, Path dir) throws IOException {
        String other = world.subjectOn(0, "merchant:o");
        world.ask(Calls.setPrice(other, "p", "tea", 100));
        Shard slow = world.shards.get(1);
        slow.clockAheadMs = -20_000;
        settle();
        place(Calls.checkout(world.subjectOn(0, "shopper:far"), "before", other, "tea", 1, 100));
        List<Shard.Rollback> copies = copyAll(dir);
        slow.clockAheadMs = 0;
        if (moves) {
            moveTheMerchantTo(0);
        }
        settle();
        readToTheEnd();

        slow.clockAheadMs = -20_000;
        restore(copies);
        place(Calls.checkout(world.subjectOn(1, "shopper:near"), "after", merchant, "tea", 1, 100));
        slow.clockAheadMs = 0;
        settle();
    }

    @Test
    void aReaderWhoKeepsUpNeedsNoArchive() throws IOException {
        Shard shard = world.shards.get(1);
        place(buyTea("archived", 1, 100));
        settle();
        shard.command(Command.newBuilder().setSeal(Seal.getDefaultInstance()));
        shard.archiveAll();
        place(buyTea("open", 1, 100));
        settle();
        readToTheEnd();

        world.archive.clear();
        shard.restart();
        place(buyTea("later", 1, 100));
        settle();
        readToTheEnd();
        assertThat(reader.seen).hasSize(3);
        FeedReader late = new FeedReader(1, 2);
        late.take(world.ask(late.request()).getFeed());
        assertThat(late.seen).isEmpty();
        assertThat(rejection(late.request())).isEqualTo(Rejection.Reason.ARCHIVE_UNAVAILABLE);
    }

    @Test
    void aWaitEndsWithTheNextEventOrAtItsTimeWhateverFailsMeanwhile() {
        await(Duration.ofSeconds(3));
        await(Duration.ofSeconds(20));
        settle();
        world.shardOf(merchant).freeze();
        world.time.pass(Duration.ofMillis(1_950));
        assertThat(replies).isEmpty();
        world.time.pass(Duration.ofMillis(200));
        assertThat(World.answer(replies.getFirst()).getFeed().getEvents()).isEmpty();

        world.shardOf(merchant).thaw();
        place(buyTea("k", 1, 100));
        world.time.pass(Duration.ofSeconds(2));
        reader.take(World.answer(replies.get(1)).getFeed());
        assertThat(reader.seen).hasSize(1);
    }

    @Test
    void aReaderWhoKeepsUpLetsEventsGather() {
        for (int i = 0; i < 100; i++) {
            Request.Builder checkout =
                    Calls.checkout(world.subjectOn(1, "shopper:near"), "k" + i, merchant, "tea", 1, 100);
            world.time.after(Duration.ofMillis(3L * i), () -> world.send(0, checkout, World.BUDGET, _ -> {}));
        }
        while (reader.seen.size() < World.OPENING_CREDIT / 100) {
            int before = replies.size();
            await(Duration.ofSeconds(20));
            world.time.runUntil(() -> replies.size() > before);
            reader.take(World.answer(replies.getLast()).getFeed());
        }
        assertThat(replies).hasSizeLessThan(10);
    }

    @Test
    void aCrowdOfReadersHasFewCallsUnderWay() {
        world.network.delay = Duration.ofMillis(50);
        for (int i = 0; i < 1_100; i++) {
            await(Duration.ofSeconds(20));
        }
        assertThat(replies).hasSize(76).containsOnly(new Reply.Refused(Cause.OVERLOADED));
        world.time.pass(Duration.ofMillis(290));
        assertThat(world.served(Query.KindCase.FEED)).isEqualTo(8 * 2);

        world.feed.close();
        world.time.pass(World.BUDGET);
        assertThat(replies).hasSize(1_100);
    }

    private void await(Duration wait) {
        CallContext context = CallContext.of(Flow.EVENT_WAIT, Deadline.after(World.BUDGET, world.time), Trace.NONE);
        var _ = world.feed.read(
                new Call(context, 0, reader.request().build().toByteArray()),
                Deadline.after(wait, world.time),
                replies::add);
    }

    private Response anyOrder(String id) {
        return world.ask(Request.newBuilder()
                .setCaller("operator:help")
                .setReadAnyOrder(OrderRef.newBuilder().setOrderId(id)));
    }

    private List<Shard.Rollback> copyAll(Path dir) throws IOException {
        List<Shard.Rollback> copies = new ArrayList<>();
        for (Shard shard : world.shards) {
            copies.add(shard.copyTo(dir.resolve("copy-" + copies.size())));
        }
        return copies;
    }

    private void restore(List<Shard.Rollback> copies) throws IOException {
        for (Shard.Rollback copy : copies) {
            copy.run();
        }
        world.shards.forEach(Shard::elect);
        world.restartLedger(0);
        world.restartLedger(1);
        world.restartPricing(0, World.PRICING);
    }

    private void moveTheMerchantTo(int shard) {
        world.move(merchant, shard);
        world.time.pass(Duration.ofSeconds(3));
        assertThat(world.holderOf(merchant)).isEqualTo(shard);
    }

    private void readToTheEnd() {
        for (int pages = 0; pages < 1_000; pages++) {
            Response response = world.ask(reader.request());
            assertThat(response.hasFeed()).as("%s", response).isTrue();
            reader.take(response.getFeed());
            if (!response.getFeed().getMore()) {
                return;
            }
        }
        throw new AssertionError("the feed has no end");
    }
}
