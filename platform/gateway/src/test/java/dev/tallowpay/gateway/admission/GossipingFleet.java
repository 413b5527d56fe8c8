package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Broadcast.Topic;
import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Messenger;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Standing;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gateways on three machines that do nothing but report to each other, in virtual time. */
final class GossipingFleet {
    private static final byte GRID = 5;

    final List<Gateway> all;

    BiPredicate<Integer, Integer> cut = (_, _) -> false;
    long messages;
    long onGrid;
    long reportsHeard;
    Duration oldestReport = Duration.ZERO;

    private final VirtualTime time = new VirtualTime();
    private final Roster roster;

    private GossipingFleet(int gateways) {
        roster = new Roster(Stream.concat(peers(Tier.GATEWAY, gateways), peers(Tier.STORE, 3))
                .toList());
        all = roster.tier(Tier.GATEWAY).stream().map(Gateway::new).toList();
    }

    private static Stream<Peer> peers(Tier tier, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Peer(tier, i, InetSocketAddress.createUnresolved("zone-" + i % 3, 1)));
    }

    static GossipingFleet settled(int gateways) {
        var fleet = new GossipingFleet(gateways);
        fleet.pass(Duration.ofMillis(900));
        fleet.forget();
        return fleet;
    }

    void pass(Duration length) {
        time.pass(length);
    }

    /** Begins all counts again. */
    void forget() {
        messages = 0;
        onGrid = 0;
        reportsHeard = 0;
        oldestReport = Duration.ZERO;
        all.forEach(gateway -> Arrays.fill(gateway.silences, 0));
    }

    List<Integer> hubs() {
        return all.stream()
                .filter(gateway -> Hubs.around(gateway.self, roster).path() != Hubs.NO_PATH)
                .map(gateway -> gateway.self.index())
                .toList();
    }

    /** Whether the two are neighbours on the grid, or have one in common that runs. */
    boolean gridJoins(int from, int to) {
        List<Integer> near = neighbours(from);
        return near.contains(to)
                || neighbours(to).stream()
                        .anyMatch(one -> near.contains(one) && all.get(one).running());
    }

    private List<Integer> neighbours(int gateway) {
        Grid grid = Grid.around(gateway, roster.tier(Tier.GATEWAY));
        return Stream.concat(grid.row().stream(), grid.column().stream())
                .map(Peer::index)
                .toList();
    }

    Duration longestSilence() {
        return longestSilence((_, _) -> true);
    }

    /** For which one gateway that runs has had no report of another. */
    Duration longestSilence(BiPredicate<Integer, Integer> fromAndTo) {
        long longest = 0;
        for (int to = 0; to < all.size(); to++) {
            Gateway reader = all.get(to);
            for (int from = 0; from < all.size(); from++) {
                if (from != to && reader.running() && all.get(from).running() && fromAndTo.test(from, to)) {
                    longest = Math.max(longest, Math.max(reader.silences[from], time.nanos() - reader.heardAt[from]));
                }
            }
        }
        return Duration.ofNanos(longest);
    }

    final class Gateway extends VirtualLoop implements Node, Messenger {
        final Broadcast broadcast;

        /** Like a release before hubs, it then sends and hears only on the grid, and says nothing of them. */
        boolean old;

        int refusalsHeard;

        private final Peer self;
        private final long[] heardAt = new long[roster.tier(Tier.GATEWAY).size()];
        private final long[] silences = heardAt.clone();
        private BiConsumer<Peer, byte[]> receiver = (_, _) -> {};

        private Gateway(Peer self) {
            super(time);
            this.self = self;
            broadcast = new Broadcast(this, 1, 0);
            broadcast.listen(Topic.REFUSALS, (_, _) -> refusalsHeard++);
            broadcast.listen(Topic.REPORT, (_, report) -> hear(report));
            atEveryBeat(AdmissionController.TICK, (double) self.index() / heardAt.length, () -> {
                broadcast.publish(
                        Topic.REPORT,
                        ByteBuffer.allocate(12)
                                .putInt(self.index())
                                .putLong(nanos())
                                .flip());
                broadcast.flush();
            });
        }

        int zone() {
            return self.index() % 3;
        }

        private void hear(ByteBuffer report) {
            if (report.remaining() > 1) {
                int from = report.getInt();
                reportsHeard++;
                oldestReport = Duration.ofNanos(Math.max(oldestReport.toNanos(), nanos() - report.getLong()));
                silences[from] = Math.max(silences[from], nanos() - heardAt[from]);
                heardAt[from] = nanos();
            }
        }

        @Override
        public boolean send(Peer to, byte[] message) {
            Gateway reader = all.get(to.index());
            messages++;
            onGrid += message[0] == GRID ? 1 : 0;
            if (!cut.test(self.index(), to.index()) && (message[0] == GRID || !(old || reader.old))) {
                byte[] sent = old ? withoutVerdicts(message.clone()) : message;
                reader.after(Duration.ofMillis(1), () -> reader.receiver.accept(self, sent));
            }
            return true;
        }

        private byte[] withoutVerdicts(byte[] message) {
            for (ByteBuffer items = ByteBuffer.wrap(message).position(1); items.hasRemaining(); ) {
                int origin = items.getInt();
                int length = items.position(items.position() + Long.BYTES + 1).getInt();
                if (origin == self.index() && length == 1) {
                    message[items.position()] = 0;
                }
                items.position(items.position() + length);
            }
            return message;
        }

        @Override
        public void onMessage(BiConsumer<Peer, byte[]> next) {
            receiver = next;
        }

        @Override
        public Peer self() {
            return self;
        }

        @Override
        public Roster roster() {
            return roster;
        }

        @Override
        public Loop loop() {
            return this;
        }

        @Override
        public Messenger messenger() {
            return this;
        }

        @Override
        public WorkObserver observer() {
            return WorkObserver.NONE;
        }

        @Override
        public PrometheusRegistry metrics() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Service dependency(Tier tier) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void serve(Service handler) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void advertise(Standing standing) {
            throw new UnsupportedOperationException();
        }
    }
}
