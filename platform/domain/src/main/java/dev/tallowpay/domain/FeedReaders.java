package dev.tallowpay.domain;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's readers of the feed. They go past its admission, so they use none of the callers' retries and put no ceiling on
 * anybody. They take turns at a few calls instead, which bounds the memory of their pages, and those rest when queues form.
 */
public final class FeedReaders {
    private static final int MOST_CALLS = 8;
    private static final int MOST_READERS = 1_024;
    private static final Duration CALL_BUDGET = Duration.ofSeconds(2);

    /** Far below the delay at which any flow of callers backs off. */
    private static final Duration TOLERATED_QUEUE = Duration.ofMillis(20);

    private static final int REST_PER_QUEUE = 8;
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);

    /** An empty page with more behind it is held back so long, or readers would spin while slots move. */
    private static final Duration SEARCH_TIME = Duration.ofMillis(250);

    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(2);

    /** A page costs as much as a hundred of its events, so a reader who keeps up lets some gather. */
    private static final Duration GATHERING = Duration.ofMillis(40);

    private final Loop loop;
    private final Service pricing;
    private final Set<Reader> readers = new LinkedHashSet<>();
    private final SequencedSet<Reader> inLine = new LinkedHashSet<>();
    private int calls;
    private boolean closed;

    public FeedReaders(Node gateway) {
        loop = gateway.loop();
        pricing = gateway.dependency(Tier.PRICING);
    }

    /**
     * Ends with the first page that has events, or that has more behind it, or with an empty one once the time has come.
     *
     * @param first the call for the first page, whose deadline holds for that only
     * @return what ends the wait at once
     */
    public Runnable read(Call first, Deadline until, Consumer<Reply> done) {
        if (readers.size() == MOST_READERS) {
            done.accept(new Reply.Refused(Cause.OVERLOADED));
            return () -> {};
        }
        Reader reader = new Reader(first, until, done);
        readers.add(reader);
        boolean gathers = first.as(Request.parser()).getReadFeed().getAfter().getAtEnd()
                && first.context().deadline().remainingNanos(loop.nanos()) > SEARCH_TIME.toNanos();
        if (gathers) {
            loop.after(GATHERING, reader::queue);
        } else {
            reader.queue();
        }
        return reader::giveUp;
    }

    /** For a gateway that stops: nobody waits any more. */
    public void close() {
        closed = true;
        List.copyOf(readers).forEach(Reader::giveUp);
    }

    private void callNext() {
        while (calls < MOST_CALLS && !inLine.isEmpty()) {
            calls++;
            inLine.removeFirst().call();
        }
    }

    private void endCall(long queuedNanos) {
        long restNanos = Math.min(LONGEST_REST.toNanos(), REST_PER_QUEUE * (queuedNanos - TOLERATED_QUEUE.toNanos()));
        Runnable free = () -> {
            calls--;
            callNext();
        };
        if (restNanos > 0) {
            loop.after(Duration.ofNanos(restNanos), free);
        } else {
            loop.execute(free);
        }
    }

    private final class Reader {
        private final Call first;
        private final Consumer<Reply> done;
        private final long beganAt = loop.nanos();
        private Deadline until;
        private Deadline limit;
        private byte[] request;
        private int turns;

        /** Whether the latest page had more behind it, and since when. */
        private boolean searching;

        private long changedAt = beganAt;

        /** The latest page, which had no events. */
        private @Nullable Reply empty;

        Reader(Call first, Deadline until, Consumer<Reply> done) {
            this.first = first;
            this.until = until;
            limit = until;
            this.done = done;
            request = first.body();
        }

        void queue() {
            if (!readers.contains(this)) {
                return;
            }
            turns++;
            inLine.add(this);
            callNext();
            if (inLine.contains(this)) {
                int turn = turns;
                loop.after(Duration.ofNanos(Math.max(0, deadline().remainingNanos(loop.nanos()))), () -> {
                    if (inLine.contains(this) && turn == turns) {
                        end(empty != null ? empty : new Reply.Refused(Cause.OVERLOADED));
                    }
                });
            }
        }

        void call() {
            CallContext given = first.context();
            CallContext context = CallContext.of(
                            Flow.EVENT_WAIT, deadline(), empty == null ? given.trace() : Trace.NONE)
                    .withTokenKey(given.tokenKey());
            pricing.call(new Call(context, first.shard(), request), reply -> {
                endCall(context.feedback().queuedNanos());
                take(reply);
            });
        }

        void giveUp() {
            until = new Deadline(loop.nanos());
            if (empty != null) {
                end(empty);
            }
        }

        private Deadline deadline() {
            return empty == null
                    ? first.context().deadline()
                    : Deadline.after(CALL_BUDGET, loop)
                            .earlierOf(new Deadline(limit.nanos() + EventWaits.PERIOD.toNanos()));
        }

        /** One who has had an empty page waits on through calls that fail. */
        private void take(Reply latest) {
            Reply reply = latest instanceof Reply.Answer || empty == null ? latest : empty;
            Span page = reply instanceof Reply.Answer(byte[] body)
                    ? FieldReader.spanOf(Span.of(body), Response.FEED_FIELD_NUMBER)
                    : Span.EMPTY;
            if (page.length() == 0 || new FieldReader(page).seek(FeedSlice.EVENTS_FIELD_NUMBER)) {
                end(reply);
                return;
            }
            FeedSlice slice = Trusted.parse(FeedSlice.parser(), page);
            long now = loop.nanos();
            changedAt = slice.getMore() == searching ? changedAt : now;
            searching = slice.getMore();
            limit = searching ? endOfSearch() : until;
            if (closed || limit.expiredAt(now)) {
                end(reply);
                return;
            }
            empty = reply;
            request = first.as(Request.parser()).toBuilder()
                    .setReadFeed(ReadFeed.newBuilder().setAfter(slice.getNext()))
                    .build()
                    .toByteArray();
            long pauseNanos = Math.clamp((now - changedAt) / 2, SHORTEST_PAUSE.toNanos(), EventWaits.PERIOD.toNanos());
            loop.after(Duration.ofNanos(Math.min(pauseNanos, limit.remainingNanos(now))), this::queue);
        }

        private Deadline endOfSearch() {
            long halfLeft = first.context().deadline().remainingNanos(beganAt) / 2;
            long allowed = Math.max(until.remainingNanos(beganAt), Math.min(SEARCH_TIME.toNanos(), halfLeft));
            return new Deadline(beganAt + allowed).earlierOf(new Deadline(changedAt + SEARCH_TIME.toNanos()));
        }

        private void end(Reply reply) {
            inLine.remove(this);
            if (readers.remove(this)) {
                done.accept(reply);
            }
        }
    }
}
