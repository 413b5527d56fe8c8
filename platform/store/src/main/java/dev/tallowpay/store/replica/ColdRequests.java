package dev.tallowpay.store.replica;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.Fetchers;
import dev.tallowpay.store.cold.Lane;
import dev.tallowpay.store.requests.Answers;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's requests that wait for the disk, while others go past them. A write waits here before it enters the log, and
 * a read between two tries. So any of them can still be refused. Use on the loop.
 */
final class ColdRequests {
    private static final Reply OVERLOADED = new Reply.Refused(Cause.OVERLOADED);

    /** A refusal would lower the concurrency limit that refunds share with checkouts. An answer does not. */
    private static final Reply COLD = Reply.Answer.of(Answers.rejected(Rejection.Reason.COLD));

    private static final Reply NO_ARCHIVE = Reply.Answer.of(Answers.rejected(Rejection.Reason.ARCHIVE_UNAVAILABLE));

    private static final Duration DRAIN_TIME = Duration.ofSeconds(1);

    /** Far within a checkout's deadline: one that expired here would look like overload. */
    private static final Duration ARCHIVE_WAIT_OF_A_WRITE = Duration.ofMillis(300);

    private static final Duration ARCHIVE_WAIT_OF_A_READ = Duration.ofMillis(800);

    private record Watched(Fetchers fetchers, DiskWait diskWait) {}

    private final Backlog backlog;
    private final Loop loop;
    private final Runnable wake;
    private final Counter counter;
    private final Map<Lane, Watched> lanes = new EnumMap<>(Lane.class);
    private final IdentityHashMap<Request, CompletableFuture<Fetchers.Outcome>> waiting = new IdentityHashMap<>();
    private final ArchiveWaits archiveWaits = new ArchiveWaits(ARCHIVE_WAIT_OF_A_READ);
    private boolean closed;
    private @Nullable Runnable onDrained;

    /** {@code wake} is run when a request has gone on. */
    ColdRequests(Backlog backlog, Loop loop, PrometheusRegistry metrics, Runnable wake) {
        this.backlog = backlog;
        this.loop = loop;
        this.wake = wake;
        counter = Counter.builder()
                .name("tallowpay_store_cold_requests")
                .help("Requests that needed data from disk, and whether it was fetched or they were refused")
                .labelNames("lane", "result")
                .withoutExemplars()
                .register(metrics);
        for (Lane lane : EnumSet.complementOf(EnumSet.of(Lane.LOG))) {
            lanes.put(lane, new Watched(new Fetchers(lane, Clock.SYSTEM), new DiskWait()));
            counter.initLabelValues(lane.label(), "fetched");
            counter.initLabelValues(lane.label(), "refused");
        }
    }

    /** The listener is given each request that an outage of the archive has kept out. */
    void onWithoutArchive(Consumer<byte[]> listener) {
        archiveWaits.onKeptOut(listener);
    }

    /** The listener is given each request that was turned away before its read has shown whether the archive is down. */
    void onMaybeWithoutArchive(Consumer<byte[]> listener) {
        archiveWaits.onMaybeKeptOut(listener);
    }

    /** Gives the request, which the backlog has admitted, to {@code next} after the fetches; or else replies to it. */
    void await(Request request, boolean write, List<Fetch> fetches, Consumer<Request> next) {
        if (closed) {
            backlog.refuse(request, Cause.UNAVAILABLE);
            return;
        }
        Lane lane = Lane.of(request.call().context().flow(), write, fetches);
        Fetchers fetchers = Objects.requireNonNull(lanes.get(lane)).fetchers();
        if (!fetchers.takesMore()) {
            counter.labelValues(lane.label(), "refused").inc();
            if (lane == Lane.ARCHIVE) {
                archiveWaits.begin(request.body()).inVain();
            }
            backlog.reply(
                    request,
                    switch (lane) {
                        case REFUNDS -> COLD;
                        case ARCHIVE -> NO_ARCHIVE;
                        default -> OVERLOADED;
                    });
            return;
        }
        counter.labelValues(lane.label(), "fetched").inc();
        CompletableFuture<Fetchers.Outcome> fetching =
                lane == Lane.ARCHIVE ? download(request, write, fetchers, fetches) : fetchers.run(fetches);
        waiting.put(request, fetching);
        // Not thenAcceptAsync, which would keep a failure from the loop's own handler.
        fetching.thenAccept(outcome -> loop.execute(() -> {
            if (lane == Lane.ARCHIVE && outcome.failed()) {
                giveUp(request, fetching);
            } else if (waiting.remove(request) != null) {
                // Only this queue is the checkouts' own. Warm requests of the flow do not share the others.
                request.queued(lane == Lane.PAYMENTS ? outcome.queuedNanos() : 0);
                next.accept(request.afterFetch(outcome.failed()));
                wake.run();
                if (waiting.isEmpty()) {
                    drained();
                }
            }
        }));
    }

    private CompletableFuture<Fetchers.Outcome> download(
            Request request, boolean write, Fetchers fetchers, List<Fetch> fetches) {
        ArchiveWaits.Wait wait = archiveWaits.begin(request.body());
        CompletableFuture<Fetchers.Outcome> fetching =
                fetchers.run(fetches.stream().map(wait::watching).toList());
        loop.after(write ? ARCHIVE_WAIT_OF_A_WRITE : ARCHIVE_WAIT_OF_A_READ, () -> giveUp(request, fetching));
        // It is cancelled if the request ends first, for whatever reason.
        var _ = fetching.whenComplete((outcome, cancelled) -> {
            if (cancelled != null || outcome.failed()) {
                loop.execute(wait::inVain);
            }
        });
        return fetching;
    }

    /** A fetch that has begun goes on, so the next attempt may find its block. */
    private void giveUp(Request request, CompletableFuture<Fetchers.Outcome> fetching) {
        if (waiting.remove(request, fetching)) {
            fetching.cancel(false);
            counter.labelValues(Lane.ARCHIVE.label(), "refused").inc();
            backlog.reply(request, NO_ARCHIVE);
        }
    }

    void tick() {
        long now = loop.nanos();
        refuse(request -> request.expiredAt(now), Cause.EXPIRED);
        archiveWaits.tick();
        lanes.values().forEach(lane -> lane.diskWait().tick(lane.fetchers().busyThread()));
    }

    /** Whether the disk has lately kept a lane waiting for long. The archive is as slow for any other leader, and the feed waits for it too. */
    boolean diskIsSlow() {
        return lanes.entrySet().stream()
                .anyMatch(lane -> lane.getKey() != Lane.ARCHIVE
                        && lane.getKey() != Lane.FEED
                        && lane.getValue().diskWait().lately());
    }

    /** They were let in under one term's checks, and must not go on under another's. */
    void refuseAll() {
        refuse(_ -> true, Cause.UNAVAILABLE);
    }

    /** Takes no more, and runs {@code next} once those that wait have gone on, or have had their time. */
    void close(Runnable next) {
        closed = true;
        onDrained = next;
        if (waiting.isEmpty()) {
            drained();
        } else {
            loop.after(DRAIN_TIME, this::drained);
        }
    }

    private void drained() {
        Runnable next = onDrained;
        onDrained = null;
        if (next != null) {
            next.run();
        }
    }

    private void refuse(Predicate<Request> which, Cause cause) {
        if (waiting.isEmpty()) {
            return;
        }
        for (Request request : waiting.keySet().stream().filter(which).toList()) {
            Objects.requireNonNull(waiting.remove(request)).cancel(false);
            backlog.refuse(request, cause);
        }
    }
}
