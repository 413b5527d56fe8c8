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
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.SequencesQuery;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway's readers wait for their next event, once they have had an empty page.
 *
 * <p>A reader's own call has ended by then, so it has no place in any limit, and no tier sees a call that stays unanswered.
 * For each shard, one short call at a time asks how far the readers' histories have come. A page is read again only if its
 * history has grown, and once for all who wait for it.
 */
public final class EventWaits {
    /** A wait can end this much later than it was due. */
    public static final Duration PERIOD = Duration.ofMillis(100);

    private static final Duration WATCH_BUDGET = Duration.ofSeconds(1);

    /** Each costs the store a row. Where more wait, they take turns. */
    private static final int PAGES_PER_WATCH = 200;

    private static final int MOST_READERS = 10_000;
    private static final int MOST_OF_ONE_CALLER = 1_000;

    /** A reader with the longest ids and a page of its own keeps a fifth of this. */
    private static final int HEAP_FOR_A_READER = 16 << 10;

    /** The longest page takes a sixteenth of this, from when it is asked for until its last reader has it. */
    private static final int HEAP_FOR_A_PAGE = 2 << 20;

    /** One that waits. */
    public final class Reader {
        private final Awaited awaited;
        private final Deadline until;
        private final Consumer<Reply> done;

        private Reader(Awaited awaited, Deadline until, Consumer<Reply> done) {
            this.awaited = awaited;
            this.until = until;
            this.done = done;
        }

        /** Gives it the empty page now, unless it has had an answer. */
        public void giveUp() {
            end(Reply.Answer.of(Response.newBuilder().setEvents(awaited.empty).build()));
        }

        private void end(Reply reply) {
            if (awaited.readers.remove(this)) {
                readers--;
                readersByCaller.computeIfPresent(
                        awaited.request.getCaller(), (_, count) -> count == 1 ? null : count - 1);
                done.accept(reply);
            }
        }
    }

    /** @param tokenKey as in {@link CallContext} */
    private record Question(Request request, int tokenKey) {}

    /** A page that readers wait for. */
    private static final class Awaited {
        final Question question;
        final Request request;
        final Events.Builder empty;
        final SequencedSet<Reader> readers = new LinkedHashSet<>();
        boolean reading;

        Awaited(Question question) {
            this.question = question;
            request = question.request;
            empty = Events.newBuilder()
                    .setNext(request.getListEvents().getAfter())
                    .setNextDigest(request.getListEvents().getAfterDigest());
        }

        /** False if nobody waits. */
        boolean endOneWith(Reply reply) {
            boolean any = !readers.isEmpty();
            if (any) {
                readers.getFirst().end(reply);
            }
            return any;
        }

        void isCompleteThrough(long timeMs) {
            empty.setCompleteThroughMs(Math.max(timeMs, empty.getCompleteThroughMs()));
        }
    }

    private final Loop loop;
    private final Service pricing;
    private final Routing routing;
    private final FieldWriter writer = new FieldWriter();

    /** Those that were asked about longest ago come first. */
    private final SequencedMap<Question, Awaited> pages = new LinkedHashMap<>();

    private final Map<String, Integer> readersByCaller = new HashMap<>();
    private final BitSet watchedShards = new BitSet();
    private final PageHandout handout;
    private final long mostReaders;
    private final long mostPagesInHand;

    /** Their histories have grown, and they wait for room. */
    private final Queue<Awaited> grown = new ArrayDeque<>();

    private int pagesInHand;
    private int readers;
    private boolean ticking;
    private boolean closed;

    public EventWaits(Node gateway) {
        this(gateway, Runtime.getRuntime().maxMemory());
    }

    public EventWaits(Node gateway, long heapBytes) {
        loop = gateway.loop();
        handout = new PageHandout(loop, heapBytes);
        mostReaders = Math.min(MOST_READERS, heapBytes / HEAP_FOR_A_READER);
        mostPagesInHand = heapBytes / HEAP_FOR_A_PAGE;
        pricing = gateway.dependency(Tier.PRICING);
        routing = new Routing(gateway);
    }

    /**
     * Ends with the first reply, unless that is an empty page. Then it ends with the next events, or with an empty page once the
     * time has come, whatever fails meanwhile. It refuses only if too many wait already, or the token's key has been retired.
     *
     * @return null if it has ended at once
     */
    public @Nullable Reader await(Request listEvents, int tokenKey, Reply first, Deadline until, Consumer<Reply> done) {
        Events empty = emptyPageIn(first);
        String caller = listEvents.getCaller();
        if (empty == null || closed || until.expiredAt(loop.nanos())) {
            done.accept(first);
            return null;
        }
        if (readers == mostReaders || readersByCaller.getOrDefault(caller, 0) == MOST_OF_ONE_CALLER) {
            done.accept(new Reply.Refused(readers == mostReaders ? Cause.OVERLOADED : Cause.UNFAIR));
            return null;
        }
        Request page = Request.newBuilder()
                .setCaller(caller)
                .setListEvents(listEvents.getListEvents())
                .build();
        Awaited awaited = pages.computeIfAbsent(new Question(page, tokenKey), Awaited::new);
        awaited.isCompleteThrough(empty.getCompleteThroughMs());
        var reader = new Reader(awaited, until, done);
        awaited.readers.add(reader);
        readers++;
        readersByCaller.merge(caller, 1, Integer::sum);
        tickSoon();
        return reader;
    }

    /** For a gateway that stops: nobody waits any more. */
    public void close() {
        closed = true;
        allReaders().forEach(Reader::giveUp);
    }

    private static @Nullable Events emptyPageIn(Reply reply) {
        if (!(reply instanceof Reply.Answer(byte[] body))) {
            return null;
        }
        var page = new FieldReader(Span.of(body));
        return page.seek(Response.EVENTS_FIELD_NUMBER) && !new FieldReader(page.span()).seek(Events.EVENTS_FIELD_NUMBER)
                ? Trusted.parse(Events.parser(), page.span())
                : null;
    }

    private List<Reader> allReaders() {
        return pages.values().stream().flatMap(page -> page.readers.stream()).toList();
    }

    private void tickSoon() {
        if (!ticking && !pages.isEmpty()) {
            ticking = true;
            loop.after(PERIOD, this::tick);
        }
    }

    private void tick() {
        long now = loop.nanos();
        allReaders().stream().filter(reader -> reader.until.expiredAt(now)).forEach(Reader::giveUp);
        pages.values().removeIf(page -> page.readers.isEmpty());
        Map<Integer, List<Awaited>> byShard = pages.values().stream()
                .filter(page -> !page.reading)
                .collect(Collectors.groupingBy(page -> routing.shardOf(page.request.getCaller())));
        byShard.forEach((shard, due) -> {
            if (!watchedShards.get(shard)) {
                watch(shard, due.subList(0, Math.min(due.size(), PAGES_PER_WATCH)));
            }
        });
        ticking = false;
        tickSoon();
    }

    private void watch(int shard, List<Awaited> due) {
        writer.begin(Request.WATCH_FIELD_NUMBER);
        for (Awaited page : due) {
            pages.putLast(page.question, page);
            Party.write(writer, SequencesQuery.OWNERS_FIELD_NUMBER, Span.of(page.request.getCaller()));
        }
        watchedShards.set(shard);
        call(shard, writer.end().finish(), context(Deadline.after(WATCH_BUDGET, loop)), reply -> {
            watchedShards.clear(shard);
            if (reply instanceof Reply.Answer answer) {
                compare(due, answer.as(Response.parser()).getWatched());
            }
        });
    }

    /** A party that has moved has no sequence there, so its page is read again too, which finds it. */
    private void compare(List<Awaited> asked, Watched watched) {
        for (int i = 0; i < asked.size(); i++) {
            Awaited page = asked.get(i);
            if (watched.getSequences().getSequences(i) == page.empty.getNext()) {
                page.isCompleteThrough(watched.getCompleteThroughMs());
            } else {
                page.reading = true;
                grown.add(page);
            }
        }
        readGrown();
    }

    private void readGrown() {
        while (pagesInHand < mostPagesInHand && !grown.isEmpty()) {
            Awaited page = grown.remove();
            long now = loop.nanos();
            page.readers.stream()
                    .map(reader -> reader.until)
                    .max(Comparator.comparingLong(until -> until.remainingNanos(now)))
                    .ifPresentOrElse(
                            latest -> readAgain(page, latest.earlierOf(Deadline.after(WATCH_BUDGET, loop))),
                            () -> page.reading = false);
        }
    }

    private void readAgain(Awaited page, Deadline deadline) {
        pagesInHand++;
        Runnable over = () -> {
            page.reading = false;
            pagesInHand--;
            if (!grown.isEmpty()) {
                loop.execute(this::readGrown);
            }
        };
        int shard = routing.shardOf(page.request.getCaller());
        call(shard, page.request.toByteArray(), context(deadline).withTokenKey(page.question.tokenKey), reply -> {
            if (reply instanceof Reply.Answer(byte[] body) && emptyPageIn(reply) == null) {
                handout.add(body.length, () -> page.endOneWith(reply), over);
            } else {
                over.run();
            }
        });
    }

    private static CallContext context(Deadline deadline) {
        return CallContext.of(Flow.EVENT_WAIT, deadline, Trace.NONE);
    }

    private void call(int shard, byte[] request, CallContext context, Consumer<Reply> done) {
        pricing.call(new Call(context, shard, request), done);
    }
}
