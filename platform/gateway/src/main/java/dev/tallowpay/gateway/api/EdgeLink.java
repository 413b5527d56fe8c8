package dev.tallowpay.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.EventWaits;
import dev.tallowpay.domain.FeedReaders;
import dev.tallowpay.domain.TokenChecks;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.admission.Triage;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How a loop that serves sockets reaches the edge, which lives on the node's loop. Answers come back on the first. */
public final class EdgeLink {
    /** Batches that the node's loop has yet to take up: a few milliseconds of its time. */
    private static final int MAX_AHEAD = 8;

    private static final long NO_ROOM_TO_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long FEED_HINT_NANOS = TimeUnit.SECONDS.toNanos(1);

    // Under the nodes' compiler flags, a lambda that captures costs eight times what these do.
    private record Submission(Edge edge, Attempt attempt, Return done) implements Mailbox.Laden {
        @Override
        public int bytes() {
            return attempt.body().length + attempt.keptBytes();
        }

        @Override
        public void run() {
            edge.submit(attempt, done);
        }
    }

    private record Return(EdgeLink link, boolean ofAWrite, int keptBytes, Consumer<Verdict> done)
            implements Consumer<Verdict> {
        @Override
        public void accept(Verdict verdict) {
            if (keptBytes > 0 || LongAnswers.bytesOf(verdict) > 0) {
                link.longAnswers.deliver(verdict, ofAWrite, keptBytes, done);
            } else {
                link.back.execute(new Delivery(done, verdict));
            }
        }
    }

    private record Delivery(Consumer<Verdict> done, Verdict verdict) implements Runnable {
        @Override
        public void run() {
            done.accept(verdict);
        }
    }

    private record Dismissed(Edge edge, Flow flow, long arrivedAt, Cause cause, int attempts) implements Runnable {
        @Override
        public void run() {
            edge.dismissed(flow, arrivedAt, cause, attempts);
        }
    }

    private final Edge edge;
    private final Triage triage;
    private final boolean local;
    private final Executor there;
    private final Executor back;
    private final LongAnswers longAnswers;
    private @Nullable EventWaits waits;
    private @Nullable FeedReaders feed;
    private @Nullable TokenChecks checks;

    private EdgeLink(Edge edge, Triage triage, boolean local, Executor there, Executor back) {
        this.edge = edge;
        this.triage = triage;
        this.local = local;
        this.there = there;
        this.back = back;
        this.longAnswers = new LongAnswers(back);
    }

    /** For the node's loop itself. */
    public static EdgeLink direct(Edge edge, Loop home) {
        return new EdgeLink(edge, edge.triage(home), true, Runnable::run, Runnable::run);
    }

    /** Call on {@code helper}. */
    public static EdgeLink across(Edge edge, Loop helper, Loop home) {
        Semaphore room = new Semaphore(MAX_AHEAD);
        Executor bounded = batch -> {
            awaitRoom(room, home);
            home.execute(() -> {
                room.release();
                batch.run();
            });
        };
        return new EdgeLink(edge, edge.triage(helper), false, new Mailbox(helper, bounded), new Mailbox(home, helper));
    }

    /**
     * A helper that is far ahead stands still. The excess then waits in its sockets, where it takes no heap and where its
     * {@link Triage} sees how old it is. The node's loop never waits for a helper.
     */
    private static void awaitRoom(Semaphore room, Loop home) {
        try {
            boolean done = false;
            while (!done) {
                done = room.tryAcquire(1, TimeUnit.SECONDS) || home.netty().isShuttingDown();
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts a loop", e);
        }
    }

    /** Without this, a reader who would wait for events gets its first page. */
    public EdgeLink waitingIn(EventWaits place) {
        waits = place;
        return this;
    }

    /** Without this, the feed is read through the edge, and nobody waits for it. */
    public EdgeLink readingIn(FeedReaders place) {
        feed = place;
        return this;
    }

    /** Needed where the store {@linkplain dev.tallowpay.domain.RevocationCopy#storeChecks checks tokens}. */
    public EdgeLink checkingIn(TokenChecks place) {
        checks = place;
        return this;
    }

    Triage triage() {
        return triage;
    }

    /** A helper does not ask: a second crossing would cost more than the parsing that it might save. */
    boolean turnAway(Head head, Consumer<Verdict> done) {
        return local && edge.turnAway(head, done);
    }

    void submit(Attempt attempt, Consumer<Verdict> done) {
        if (local) {
            edge.submit(attempt, done);
            return;
        }
        int keptBytes = LongAnswers.bytesKeptFor(attempt);
        if (keptBytes > 0 && longAnswers.isFull()) {
            done.accept(LongAnswers.NO_ROOM);
        } else {
            boolean writes = attempt.head().keyed() || attempt.head().endsDoubt();
            there.execute(new Submission(edge, attempt, new Return(this, writes, keptBytes, done)));
        }
    }

    /** Goes on from the edge's verdict on a request for events. */
    void awaitEvents(Attempt attempt, Verdict first, Deadline until, Consumer<Verdict> done) {
        EventWaits place = waits;
        if (place == null) {
            done.accept(first);
            return;
        }
        var end = new Return(this, false, 0, done);
        there.execute(() -> {
            EventWaits.Reader reader = place.await(
                    attempt.request(),
                    attempt.head().tokenKey(),
                    first.reply(),
                    until,
                    reply -> end.accept(
                            reply.equals(first.reply()) ? first : new Verdict(reply, NO_ROOM_TO_WAIT_NANOS, null)));
            if (reader != null) {
                attempt.cancellation().onInputEnd(reader::giveUp);
            }
        });
    }

    void readFeed(Attempt attempt, Deadline until, Consumer<Verdict> done) {
        FeedReaders place = feed;
        if (place == null) {
            submit(attempt, done);
            return;
        }
        Head head = attempt.head();
        CallContext context = CallContext.of(head.flow(), head.workDeadline(), attempt.trace())
                .withTokenKey(head.tokenKey());
        var end = new Return(this, false, 0, done);
        there.execute(() -> attempt.cancellation()
                .onInputEnd(place.read(
                        new Call(context, head.shard(), attempt.body()),
                        until,
                        reply -> end.accept(new Verdict(reply, FEED_HINT_NANOS, null)))));
    }

    /** See {@link TokenChecks#ask}. */
    void checkToken(Valid token, boolean onlyPrices, int heldBytes, Deadline by, Consumer<TokenChecks.Finding> done) {
        TokenChecks place = requireNonNull(checks);
        there.execute(() -> place.ask(
                token.subject(),
                token.issuedAtS(),
                onlyPrices,
                heldBytes,
                by,
                finding -> back.execute(() -> done.accept(finding))));
    }

    void dismissed(Flow flow, long arrivedAt, Cause cause, int attempts) {
        there.execute(new Dismissed(edge, flow, arrivedAt, cause, attempts));
    }

    void unchecked(@Nullable Head claimed, long waitNanos, Consumer<Optional<Hint>> answer) {
        there.execute(() -> {
            Optional<Hint> hint = edge.unchecked(claimed, waitNanos);
            back.execute(() -> answer.accept(hint));
        });
    }

    void promiseRoom(long source, Consumer<Boolean> answer) {
        there.execute(() -> {
            boolean room = edge.promiseRoom(source);
            back.execute(() -> answer.accept(room));
        });
    }

    /** Runs the action on the node's loop. */
    void tell(Consumer<Edge> action) {
        there.execute(() -> action.accept(edge));
    }
}
