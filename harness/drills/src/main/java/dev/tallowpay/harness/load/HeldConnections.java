package dev.tallowpay.harness.load;

import dev.tallowpay.client.connection.Dial;
import dev.tallowpay.harness.history.LoadLog.Lag;
import dev.tallowpay.harness.load.http.HolderProcesses;
import dev.tallowpay.overload.StandbySetting;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The connections that other processes hold for the generator, as seen from the thread that directs a run. */
final class HeldConnections implements AutoCloseable {
    /** What they came to. {@code shortage} is null unless some connection could not be tried. */
    record Summary(long mostHeld, Lag lag, @Nullable String shortage) {
        static final Summary NONE = new Summary(0, new Lag(0, 0), null);
    }

    private static final int PORTS = 65_535;

    private final World world;
    private final Lanes lanes;
    private final List<Lane> connected;
    private final int overflowPerLane;
    private long heldAtZero;

    HeldConnections(World world, Lanes lanes) throws IOException, InterruptedException {
        this.world = world;
        this.lanes = lanes;
        overflowPerLane = overflowPerLane(world);
        connected = lanes.each(lane -> lane).stream()
                .filter(lane -> devices(lane) > 0 || overflowPerLane > 0)
                .toList();
    }

    /** The HTTP/1.1 connections that may find no descriptor in this process. */
    private static int overflowPerLane(World world) {
        double wanted = world.workload().streams().stream()
                        .mapToDouble(Stream::mostHttp1Connections)
                        .sum()
                / world.settings().parts();
        double possible = Math.min(wanted, (double) PORTS * world.gateways().size());
        // Lanes take this process's descriptors as they come, so one may get none.
        return possible > world.dialer().room() ? (int) Math.ceil(possible / world.lanes()) : 0;
    }

    private int devices(Lane lane) {
        return crowds(lane).stream().mapToInt(crowd -> crowd.size).sum();
    }

    private List<Crowd> crowds(Lane lane) {
        return world.workload().populations().stream()
                .filter(Population::ownConnection)
                .map(lane::crowd)
                .toList();
    }

    /** Devices connect during the first half of the time that is left until {@code zero}. */
    void open(long zero) throws IOException, InterruptedException {
        Target target = world.target();
        HolderProcesses processes = HolderProcesses.withinLimits(target.gateways(), target.trustedCertificate());
        // One lane after another, their start could take so long that the run began hopelessly late.
        try (ExecutorService starters = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Lane>> starts = connected.stream()
                    .map(lane -> starters.submit(() -> startHolders(lane, processes)))
                    .toList();
            for (Future<Lane> start : starts) {
                start.get();
            }
        } catch (ExecutionException e) {
            throw new IOException(e.getCause());
        }
        long from = System.nanoTime();
        lanes.each(lane -> {
            crowds(lane).forEach(crowd -> lane.play(crowd.connecting(from, (zero - from) / 2)));
            return lane;
        });
    }

    private Lane startHolders(Lane lane, HolderProcesses processes) throws IOException, InterruptedException {
        int devices = devices(lane);
        double rate = world.workload().peakPerSecond() * devices / world.devices();
        int sockets = devices * (world.gateways().size() < StandbySetting.LEAST_FLEET ? 1 : 2);
        lane.switchboard.start(processes, processes.neededFor(sockets + overflowPerLane, rate));
        return lane;
    }

    /** What went before was the warm-up. */
    void reachedZero() throws IOException, InterruptedException {
        heldAtZero = lanes.sum(lane -> {
            lane.switchboard.forgetCounts();
            return lane.switchboard.held();
        });
    }

    Summary summary() throws IOException, InterruptedException {
        if (connected.isEmpty()) {
            return Summary.NONE;
        }
        Histogram lagMicros = new Histogram(2);
        lanes.each(lane -> lane.switchboard.lagMicros().copy()).forEach(lagMicros::add);
        if (world.workload().populations().stream().anyMatch(Population::ownConnection)) {
            world.settings()
                    .notes()
                    .accept(String.format(
                            Locale.ROOT,
                            "devices held %,d connections at time zero; since then %,d were made, %,d refused, %,d broken off and %,d timed out",
                            heldAtZero,
                            dials(Dial.OPENED),
                            dials(Dial.REFUSED),
                            dials(Dial.BROKEN_OFF),
                            dials(Dial.TIMED_OUT)));
        }
        String shortage = lanes.each(lane -> Objects.requireNonNullElse(lane.switchboard.shortage(), "")).stream()
                .filter(why -> !why.isEmpty())
                .findFirst()
                .orElse(null);
        return new Summary(lanes.sum(lane -> lane.switchboard.mostHeld()), Session.lagOf(lagMicros), shortage);
    }

    private long dials(Dial how) throws IOException, InterruptedException {
        return lanes.sum(lane -> lane.switchboard.dials(how));
    }

    @Override
    public void close() {
        connected.forEach(lane -> lane.switchboard.stop());
    }
}
