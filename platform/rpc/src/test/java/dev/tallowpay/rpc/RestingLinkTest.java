package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.overload.Deadline;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A link gets no ticks while it rests, so it must never rest while only a tick would end a wait. */
class RestingLinkTest {
    private static final Peer PEER = new Peer(Tier.PRICING, 0, InetSocketAddress.createUnresolved("unused", 1));
    private static final long SECOND = Duration.ofSeconds(1).toNanos();

    /** Not started while a test runs, so nothing is written and only the test passes time. */
    private final TurnLoop loop = new TurnLoop("idle", Duration.ZERO);

    private final long start = loop.nanos();
    private final List<Outgoing> dialled = new ArrayList<>();
    private final List<Link> wakings = new ArrayList<>();
    private final Link link = new Link(PEER, this::dial, wakings::add, start);

    @BeforeEach
    void connectAndRest() {
        link.tick(start, 0);
        assertThat(link.rest()).as("while dialling").isFalse();
        connection().trust();
        connection().received(pong());
        assertThat(link.rest()).isTrue();
    }

    @AfterEach
    void closeLoop() {
        loop.start();
        loop.stop();
    }

    @Test
    void useWakesItOnce() {
        link.open();
        link.open();

        assertThat(wakings).hasSize(1);
    }

    @Test
    void aMessageWakesItOnlyIfItTakesAPingOrCannotBeSent() {
        assertThat(link.tell(new byte[1], start)).isTrue();
        assertThat(wakings).isEmpty();

        assertThat(link.tell(new byte[1], start + 3_600 * SECOND)).isTrue();
        assertThat(wakings).hasSize(1);
        assertThat(link.rest()).isFalse();

        link.closed(connection());
        assertThat(link.tell(new byte[1], start + 3_601 * SECOND)).isFalse();
        assertThat(link.rest()).isFalse();
    }

    @Test
    void itStaysAwakeUntilItsCallHasTimedOut() {
        List<Reply> replies = new ArrayList<>();
        var context = CallContext.of(Flow.PAYMENT, new Deadline(start + SECOND), Trace.NONE);
        connection().call(new Call(context, 0, new byte[0]), start, replies::add);
        connection().received(pong());
        assertThat(link.rest()).as("the peer speaks, but has not replied").isFalse();

        link.tick(start + SECOND, 0);

        assertThat(replies).containsExactly(new Reply.Unknown(Cause.EXPIRED));
        assertThat(link.rest()).isTrue();
    }

    @Test
    void itStaysAwakeUntilItsPingIsAnswered() {
        link.tick(start + 3_600 * SECOND, 0);
        assertThat(link.rest()).isFalse();

        connection().received(pong());

        assertThat(link.rest()).isTrue();
    }

    @Test
    void losingItsConnectionWakesItToDialAgain() {
        link.closed(connection());

        assertThat(wakings).hasSize(1);
        assertThat(link.rest()).isFalse();
        link.tick(start + 10 * SECOND, 0);
        assertThat(dialled).hasSize(2);
    }

    @Test
    void aLaterClockOnANewConnectionShowsOurStandstillOnlyIfItIsTheSameProcess() {
        long day = 86_400 * SECOND;
        reconnect(new Frame.Pong(loop.nanos(), loop.nanos(), Standing.SERVING, 1, null));
        reconnect(new Frame.Pong(loop.nanos(), loop.nanos() + day, Standing.SERVING, 2, null));
        assertThat(loop.missedTimeSince(start)).isFalse();

        reconnect(new Frame.Pong(loop.nanos(), loop.nanos() + 2 * day, Standing.SERVING, 2, null));
        assertThat(loop.missedTimeSince(start)).isTrue();
    }

    private void reconnect(Frame.Pong first) {
        link.closed(dialled.getLast());
        Outgoing next = dial(link);
        next.trust();
        next.received(first);
    }

    private Outgoing dial(Link from) {
        dialled.add(new Outgoing(
                loop,
                new EmbeddedChannel(),
                new Handshake(Credentials.of(TestCluster.SECRET)),
                PEER,
                from,
                WorkObserver.NONE,
                new MapExchange(loop),
                new Recollections(),
                new ClockCheck(loop, List::of),
                () -> {}));
        return dialled.getLast();
    }

    private Outgoing connection() {
        return dialled.getFirst();
    }

    private Frame.Pong pong() {
        return new Frame.Pong(start, start, Standing.SERVING, 1, null);
    }
}
