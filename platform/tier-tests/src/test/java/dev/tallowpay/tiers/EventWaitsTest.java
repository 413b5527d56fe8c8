package dev.tallowpay.tiers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.EventWaits;
import dev.tallowpay.domain.Events;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.v4.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventWaitsTest extends Shop {
    private final List<Reply> replies = new ArrayList<>();

    EventWaitsTest() throws IOException {}

    @Test
    void readersHearOfASaleWithinASecondAndShareTheirCalls() {
        for (int i = 0; i < 300; i++) {
            await(merchant, Duration.ofSeconds(20));
        }
        world.time.pass(Duration.ofSeconds(5));
        assertThat(replies).isEmpty();

        place(buyTea("k", 1, 100));
        settle();

        assertThat(replies)
                .hasSize(300)
                .allMatch(reply -> World.answer(reply).getEvents().getEventsCount() == 1);
        assertThat(world.served(Query.KindCase.EVENTS)).isEqualTo(301);
        int watches = world.served(Query.KindCase.SEQUENCES);
        world.time.pass(Duration.ofSeconds(5));
        assertThat(world.served(Query.KindCase.SEQUENCES)).isEqualTo(watches).isLessThan(60);
    }

    @Test
    void aCrowdOfDifferentReadersTakesTurnsAndNoneIsPassedOver() {
        for (int i = 0; i < 1_500; i++) {
            await("shopper:idle" + i, Duration.ofSeconds(20));
        }
        settle();
        await(shopper, Duration.ofSeconds(20));
        settle();
        place(buyTea("k", 1, 100));
        settle();

        assertThat(replies).hasSize(1);
        assertThat(world.served(Query.KindCase.SEQUENCES)).isLessThanOrEqualTo(2 * 31);
    }

    @Test
    void copiesOfALongPageComeAtAPaceThatFollowsTheHeap() {
        int heapBytes = 32 << 20;
        EventWaits waits = new EventWaits(world.edge, heapBytes);
        Request.Builder list = Calls.events(merchant, 0, 500);
        Reply empty = Reply.Answer.of(
                Response.newBuilder().setEvents(Events.getDefaultInstance()).build());
        for (int n = 0; n < 100; n++) {
            place(buyTea("k" + n, 1, 100));
        }
        settle();
        Deadline until = Deadline.after(Duration.ofSeconds(20), world.time);
        for (int i = 0; i < 1_000; i++) {
            waits.await(list.build(), 1, empty, until, replies::add);
        }

        world.time.runUntil(() -> !replies.isEmpty());
        world.time.pass(Duration.ofMillis(100));
        assertThat(replies.size() * World.answer(replies.getFirst()).getSerializedSize())
                .isLessThan(heapBytes / 64);
        world.time.pass(Duration.ofSeconds(10));
        assertThat(replies)
                .hasSize(1_000)
                .allMatch(reply -> World.answer(reply).getEvents().getEventsCount() == 100);
    }

    @Test
    void aWaitThatFindsNothingSaysHowFarHistoryIsCompleteAtItsEnd() {
        await(merchant, Duration.ofSeconds(10));
        world.time.pass(Duration.ofSeconds(6));
        world.ask(Calls.payout(shopper, "k", "operator:o", 1));
        world.time.runUntil(() -> !replies.isEmpty());

        Events page = World.answer(replies.getFirst()).getEvents();
        assertThat(page.getEventsList()).isEmpty();
        assertThat(page.getCompleteThroughMs())
                .isGreaterThan(history(shopper).getFirst().getTimeMs());
    }

    @Test
    void aStallEndsNoWaitEarlyOrLateAndGetsOneCallAtATime() {
        await(merchant, Duration.ofSeconds(3));
        await(merchant, Duration.ofSeconds(20));
        settle();
        world.shardOf(merchant).freeze();
        int watches = world.served(Query.KindCase.SEQUENCES);

        world.time.pass(Duration.ofMillis(1_950));
        assertThat(replies).isEmpty();
        world.time.pass(Duration.ofMillis(200));
        assertThat(World.answer(replies.getFirst()).hasEvents()).isTrue();

        world.shardOf(merchant).thaw();
        world.time.pass(Duration.ofMillis(10));
        assertThat(world.served(Query.KindCase.SEQUENCES) - watches).isLessThanOrEqualTo(2);
        place(buyTea("k", 1, 100));
        settle();
        assertThat(World.answer(replies.get(1)).getEvents().getEventsCount()).isOne();
    }

    @Test
    void aReaderWhoseTokenKeyIsRetiredMeanwhileGetsNoEvent() {
        await(merchant, Duration.ofSeconds(20));
        settle();
        Reply retired = new Reply.Refused(Cause.KEY_RETIRED);
        Service store = requireNonNull(world.shardOf(merchant).handler);
        world.shardOf(merchant).handler = (call, done) ->
                store.call(call, reply -> done.accept(call.context().tokenKey() == 1 ? retired : reply));
        place(buyTea("k", 1, 100));
        settle();

        assertThat(World.answer(replies.getFirst()).getRejection().getReason())
                .isEqualTo(Rejection.Reason.TOKEN_KEY_RETIRED);
    }

    @Test
    void oneCallerCannotTakeAllTheRoomAndAStopAnswersEverybody() {
        for (int i = 0; i < 1_001; i++) {
            await(merchant, Duration.ofSeconds(20));
        }
        await(shopper, Duration.ofSeconds(20));
        settle();
        assertThat(replies).containsExactly(new Reply.Refused(Cause.UNFAIR));

        world.waits.close();
        assertThat(replies.subList(1, replies.size())).hasSize(1_001).hasOnlyElementsOfType(Reply.Answer.class);
    }

    @Test
    void historyIsNotCompleteThroughASaleThatIsStillOnItsWay() {
        settle();
        world.ledgers.forEach(ledger -> ledger.role().stop(() -> {}));
        place(buyTea("k", 1, 100));
        long soldAt = history(shopper).getFirst().getTimeMs();
        world.time.pass(Duration.ofSeconds(5));

        Events early = world.ask(Calls.events(merchant, 0, 10)).getEvents();
        assertThat(early.getEventsList()).isEmpty();
        assertThat(early.getCompleteThroughMs()).isEqualTo(soldAt);

        world.restartLedger(0);
        world.time.pass(Duration.ofSeconds(5));
        Events late = world.ask(Calls.events(merchant, 0, 10)).getEvents();
        assertThat(late.getEventsCount()).isOne();
        assertThat(late.getCompleteThroughMs()).isGreaterThan(soldAt + 8_000);
    }

    private void await(String subject, Duration longest) {
        Request.Builder list = Calls.events(subject, 0, 10);
        Deadline until = Deadline.after(longest, world.time);
        world.send(0, list, World.BUDGET, first -> world.waits.await(list.build(), 1, first, until, replies::add));
    }
}
