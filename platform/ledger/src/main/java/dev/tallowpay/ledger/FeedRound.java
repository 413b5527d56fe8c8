package dev.tallowpay.ledger;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.domain.FeedSlice;
import dev.tallowpay.domain.FeedTracks;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.ReadFeed;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Strand;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.EventsQuery;
import dev.tallowpay.store.api.v4.FeedPage;
import dev.tallowpay.store.api.v4.FeedQuery;
import dev.tallowpay.store.api.v4.FeedStrand;
import dev.tallowpay.store.api.v4.FeedTrack;
import dev.tallowpay.store.api.v4.FeedWitness;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read of the feed. It asks the groups of all the cursor's tracks at once, and one that fails holds up only its own slots. */
final class FeedRound {
    private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

    /** About 1,000 events. A gateway's loop takes 3 ms to word them, while checkouts wait. */
    private static final int PAGE_BYTES = 64 * 1024;

    private final Node node;
    private final Restores restores;
    private final Exchange exchange;
    private final FeedTracks tracks;
    private final Deadline deadline;
    private final FeedHandovers handovers;
    private ByteString events = ByteString.EMPTY;
    private int awaited;
    private long longestQueueNanos;
    private boolean more;
    private boolean cursorIsLost;

    /** Answers as the last group that has failed did. */
    private @Nullable Runnable failure;

    private FeedRound(Node node, Restores restores, Exchange exchange) {
        this.node = node;
        this.restores = restores;
        this.exchange = exchange;
        ReadFeed read = exchange.request().getReadFeed();
        tracks = read.hasStart()
                ? new FeedTracks(Strand.parse(List.of(read.getStart())).getFirst(), exchange.routing()::shardOfSlot)
                : new FeedTracks(read.getAfter());
        handovers = new FeedHandovers(tracks, exchange.routing());
        long now = node.loop().nanos();
        long left = exchange.call().context().deadline().remainingNanos(now);
        deadline = new Deadline(now + Math.min(LONGEST_WAIT_NANOS, left - left / 4));
    }

    static void read(Node node, Restores restores, Exchange exchange) {
        new FeedRound(node, restores, exchange).begin();
    }

    private void begin() {
        Collection<FeedTrack> all = tracks.all();
        long behind = all.stream().filter(FeedRound::isBehind).count();
        awaited = 1;
        for (FeedTrack track : all) {
            if (node.roster().hasGroup(track.getGroup())) {
                ask(track, (int) (PAGE_BYTES / (isBehind(track) ? behind : all.size())));
            } else if (track.getStrandsCount() > 0) {
                inherit(track);
            }
        }
        ended();
    }

    private static boolean isBehind(FeedTrack track) {
        return track.getStrandsCount() > 1 || track.getStrandsList().stream().anyMatch(FeedStrand::hasPlace);
    }

    private void ask(FeedTrack track, int bytes) {
        FeedQuery.Builder query = FeedQuery.newBuilder()
                .setTrack(track)
                .setBytes(bytes)
                .setDoubtsWitness(track.getWitness().getPostedMs() > restores.keptThroughMs(track.getHistory()))
                .setSinceMs(tracks.sinceMs())
                .setNonce(ThreadLocalRandom.current().nextLong());
        byte[] body = Request.newBuilder()
                .setQuery(Query.newBuilder().setFeed(query))
                .build()
                .toByteArray();
        Call call = new Call(contextOfOneCall(), track.getGroup(), body);
        exchange.store().call(call, taker(call, this::take));
    }

    private void take(Answer answer) {
        FeedPage page = answer.getFindings().getFeed();
        events = events.concat(page.getEvents());
        more |= page.getMore();
        tracks.put(page.getTrack().toBuilder()
                .setHistory(restores.presentHistory())
                .build());
        handovers.take(page);
    }

    /** The group was removed, or is younger than a restore. Its log cannot be asked, so it is taken for one that has lost its end. */
    private void inherit(FeedTrack track) {
        if (FeedTracks.reliedOnUntilMs(track) > restores.keptThroughMs(track.getHistory())) {
            cursorIsLost = true;
            return;
        }
        Runnable passOn = () -> {
            tracks.inherit(track.getGroup());
            handovers.takeGone(track.getGroup());
        };
        if (!track.hasWitness()) {
            passOn.run();
            return;
        }
        FeedWitness witness = track.getWitness();
        EventsQuery.Builder after = EventsQuery.newBuilder()
                .setCursor(witness.getSequence())
                .setDigest(witness.getDigest())
                .setLimit(1);
        Call call = new Call(
                contextOfOneCall(), exchange.call().shard(), exchange.call().body());
        Consumer<Reply> taker = taker(call, _ -> passOn.run());
        exchange.with(call, taker)
                .query(
                        Span.of(Party.MERCHANT.subject(witness.getMerchant())),
                        Query.newBuilder().setEvents(after),
                        answer -> taker.accept(new Reply.Answer(answer.toByteArray())));
    }

    /** Each has feedback of its own, since the delays of calls that run side by side do not add up. */
    private CallContext contextOfOneCall() {
        CallContext context = exchange.call().context();
        return CallContext.of(context.flow(), deadline, context.trace()).withTokenKey(context.tokenKey());
    }

    private Consumer<Reply> taker(Call call, Consumer<Answer> found) {
        awaited++;
        return reply -> {
            longestQueueNanos =
                    Math.max(longestQueueNanos, call.context().feedback().queuedNanos());
            if (reply instanceof Reply.Answer(byte[] body)) {
                judge(Span.of(body), found);
            } else {
                failure = () -> exchange.done().accept(reply);
            }
            ended();
        };
    }

    private void judge(Span bytes, Consumer<Answer> found) {
        Answer answer = Trusted.parse(Answer.parser(), bytes);
        if (answer.getFromOldData()) {
            failure = () -> exchange.answer(Rejection.Reason.HISTORY_LOST);
        } else if (answer.hasFindings()) {
            found.accept(answer);
        } else if (answer.hasRejection()) {
            cursorIsLost |= answer.getRejection().getReasonValue() == Rejection.Reason.UNKNOWN_CURSOR_VALUE;
            failure = () -> exchange.passOnRejection(bytes);
        } else {
            failure = () -> exchange.refuse(Cause.UNAVAILABLE);
        }
    }

    private void ended() {
        if (--awaited > 0) {
            return;
        }
        exchange.call().context().feedback().queued(longestQueueNanos);
        handovers.make();
        more |= handovers.goesOn();
        boolean atEnd = !events.isEmpty()
                && events.size() < PAGE_BYTES / 2
                && tracks.all().stream().noneMatch(FeedRound::isBehind);
        FeedSlice slice = FeedSlice.newBuilder()
                .setEvents(events)
                .setNext(tracks.toCursor().toBuilder().setAtEnd(atEnd))
                .setMore(more || failure != null)
                .build();
        if (cursorIsLost || handovers.cursorIsLost()) {
            exchange.answer(Response.newBuilder()
                    .setRejection(Rejection.newBuilder()
                            .setReason(Rejection.Reason.UNKNOWN_CURSOR)
                            .setSubject("feed")));
        } else if (failure != null && events.isEmpty() && !more) {
            failure.run();
        } else if (slice.getNext().getSerializedSize() > Limits.MAX_FEED_CURSOR_BYTES) {
            exchange.answer(Rejection.Reason.FEED_PART_TOO_WIDE);
        } else {
            exchange.answer(Response.newBuilder().setFeed(slice));
        }
    }
}
