package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Delay;
import dev.tallowpay.harness.history.HistoryWriter;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Dialer;
import dev.tallowpay.harness.load.http.Gateway;
import dev.tallowpay.harness.load.http.Inbox;
import dev.tallowpay.harness.load.http.Lookout;
import dev.tallowpay.harness.load.http.Switchboard;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One event loop with its own devices, connections and history files. Lanes share nothing that
 * changes but the prices, and everything here is touched on the lane's loop alone.
 */
final class Lane {
    /** Requests that fall due within a tick leave in one write. Their latency includes the wait. */
    private static final long TICK_MICROS = 1_000;

    /** A gap between ticks from this length on goes into the history. */
    private static final long STALL_NANOS = 20_000_000;

    /** Over all lanes and gateways. */
    private static final int MAX_CONNECTIONS = 2_048;

    /** The moment at which the requests of one tick reached the kernel; 0 until they have. */
    static final class Flush {
        long at;
    }

    final World world;
    final int index;
    final EventLoop loop;
    final Timers timers = new Timers(System.nanoTime());
    final HistoryWriter history;
    final Trail trail = new Trail(this);
    final Asks asks;
    final Wording wording;
    final Bodies bodies;
    final Switchboard switchboard;

    /** For whichever attempt is ending. */
    final Attempt.Builder attemptRecord = Attempt.newBuilder();

    /** For choices that depend on what the cluster answers, and so cannot be the same in every run. */
    final SplittableRandom random;

    /** Completes, exceptionally, if a bug stops the lane. */
    final CompletableFuture<Void> broken = new CompletableFuture<>();

    private final Inbox inbox = new Inbox(this::answerAgeNanos);
    private final List<Gateway> gateways;
    private final List<Lookout> lookouts = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final Map<Population, Crowd> crowds = new HashMap<>();
    private final @Nullable LinkMeter link;

    private long tickedAt = System.nanoTime();
    private long nextRequestId;
    private Flush nextFlush = new Flush();

    Lane(World world, int index, EventLoop loop) throws IOException {
        this.world = world;
        this.index = index;
        this.loop = loop;
        history = new HistoryWriter(world.settings().part(), index);
        asks = new Asks(world.catalog(), new CartMerchants(world.catalog(), world.workload()), world.part());
        random = seeded(-1);
        wording = new Wording(asks, new Tokens(world.target().tokenKey(), world.devices(), turns()));
        bodies = new Bodies(asks);
        switchboard = new Switchboard(loop, inbox, world.target().gateways());
        nextRequestId = Names.firstRequestId(world.part(), index);
        int maxConnections =
                Math.max(2, MAX_CONNECTIONS / world.lanes() / world.gateways().size());
        link = world.target().faultyLink()
                ? new LinkMeter((gateway, port, from, to) -> delayed(
                        Delay.newBuilder()
                                .setCause(Delay.Cause.LINK)
                                .setGateway(gateway)
                                .setPort(port),
                        from,
                        to))
                : null;
        gateways = IntStream.range(0, world.gateways().size())
                .mapToObj(gateway -> new Gateway(
                        loop, inbox, dialer(gateway), world.gateways().get(gateway), maxConnections))
                .toList();
        int firstShopper = 0;
        for (Population population : world.workload().populations()) {
            crowds.put(population, new Crowd(this, population, firstShopper));
            firstShopper += population.devices();
        }
    }

    private Dialer dialer(int gateway) {
        LinkMeter meter = link;
        return new Dialer(
                world.dialer(), meter == null ? null : () -> meter.tap(gateway), () -> switchboard.channelTo(gateway));
    }

    void start() {
        loop.scheduleAtFixedRate(this::tick, 0, TICK_MICROS, TimeUnit.MICROSECONDS)
                .addListener(ticks -> broken.completeExceptionally(ticks.cause()));
    }

    /** For when the loop has stopped. Returns how many entries the history holds. */
    long close() throws IOException {

        if (link != null) {
            link.close();
        }
        history.close();
        return history.entries();
    }

    private void tick() {
        long now = System.nanoTime();
        if (now - tickedAt >= STALL_NANOS) {
            delayed(Delay.newBuilder().setCause(Delay.Cause.STALL), tickedAt, now);
        }
        tickedAt = now;
        inbox.work(now);
        timers.advance(now);
        for (Source source : sources) {
            source.advance(now);
        }
        for (Gateway gateway : gateways) {
            gateway.flush(now);
        }
        for (Lookout lookout : lookouts) {
            lookout.flush(now);
        }
        switchboard.flush(now);
        nextFlush.at = System.nanoTime();
        nextFlush = new Flush();
        if (link != null) {
            link.tick();
        }
    }

    private void delayed(Delay.Builder delay, long from, long to) {
        if (to - from >= TICK_MICROS * 1_000) {
            history.add(delay.setLoop(Names.loopOf(nextRequestId))
                    .setFromUs(world.micros(from))
                    .setToUs(world.micros(to))
                    .build());
        }
    }

    /** While an answer is being read: how long it was seen to be on the link. */
    private long answerAgeNanos(long now) {
        return link == null ? 0 : link.answerAgeNanos(now);
    }

    void play(Source source) {
        sources.add(source);
    }

    void stopPlaying() {
        sources.clear();
    }

    /** When the present or the last tick began. */
    long tickedAt() {
        return tickedAt;
    }

    Flush nextFlush() {
        return nextFlush;
    }

    /** The same numbers for the same seed, machine, lane and purpose. */
    SplittableRandom seeded(long purpose) {
        long place = Names.firstRequestId(world.part(), index);
        return new SplittableRandom(
                Catalog.scramble(Catalog.scramble(world.workload().seed()) + place + purpose));
    }

    Crowd crowd(Population population) {
        return Objects.requireNonNull(crowds.get(population));
    }

    /** This lane's place among all the lanes of all machines, when things are dealt out in turn. */
    int turn() {
        return index * world.settings().parts() + world.part();
    }

    int turns() {
        return world.lanes() * world.settings().parts();
    }

    long newRequestId() {
        return nextRequestId++;
    }

    Gateway gateway(int position) {
        return gateways.get(position);
    }

    Lookout lookOutFor(int gateway, Consumer<Lookout> onNews) {
        var lookout = new Lookout(gateways, gateway, random, onNews);
        lookouts.add(lookout);
        return lookout;
    }

    int gateways() {
        return gateways.size();
    }

    /**
     * Draws a gateway. Each lane covers its own stretch of the list, so all are
     * equally likely over all devices, while a lane's requests fill a few connections instead of dripping into all.
     */
    int anyGateway() {
        return Math.min((int) ((index + random.nextDouble()) * gateways() / world.lanes()), gateways() - 1);
    }
}
