package dev.tallowpay.control.member;

import static dev.tallowpay.control.state.Cluster.CONTROL_GROUP;
import static dev.tallowpay.control.state.Timing.HEARTBEAT_NANOS;
import static dev.tallowpay.control.state.Timing.SILENCE_NANOS;

import dev.tallowpay.control.io.Environment;
import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.PeerMessage;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.wire.Message;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A member's links to the others, and all else that its Raft core asks of its host. Addresses come from the cached view,
 * which can be newer than the member's own log, so one with an old disk still finds the members that joined since.
 */
final class Peers implements dev.tallowpay.raft.Host {
    private final Environment env;
    private final Contact contact;
    private final ViewCache cache;
    private final int self;
    private final Supplier<List<Integer>> witnessed;
    private final Map<Integer, Long> heardAt = new TreeMap<>();

    private ClusterState view = ClusterState.getDefaultInstance();
    private Map<Integer, Endpoint> endpoints = Map.of();
    private Placement placement;
    private long askForSnapshotAt;

    Peers(Environment env, Contact contact, ViewCache cache, int self, Supplier<List<Integer>> witnessed) {
        this.env = env;
        this.contact = contact;
        this.cache = cache;
        this.self = self;
        this.witnessed = witnessed;
        askForSnapshotAt = env.now();
        placement = placementIn(cache.view());
        follow();
    }

    void follow() {
        if (!cache.view().equals(view)) {
            view = cache.view();
            Cluster cluster = new Cluster(view);
            endpoints = new TreeMap<>();
            cluster.replicas(CONTROL_GROUP).stream()
                    .filter(node -> node.getSeat().getReplica() != self)
                    .forEach(node -> endpoints.put(node.getSeat().getReplica(), contact.endpoint(cluster, node)));
            heardAt.keySet().retainAll(endpoints.keySet());
            placement = placementIn(view);
        }
    }

    private static Placement placementIn(ClusterState view) {
        Cluster cluster = new Cluster(view);
        return SeatPlacement.of(cluster, cluster.group(CONTROL_GROUP).orElseThrow());
    }

    /** Whether the message is for this member, from a peer at the peer's own address. A copy of a member has no say. */
    boolean admit(Endpoint from, PeerMessage message) {
        boolean genuine = message.getIncarnation() == view.getIdentity().getIncarnation()
                && message.getRecipient() == self
                && Objects.equals(from, endpoints.get(message.getSender()));
        if (genuine) {
            heardAt.put(message.getSender(), env.now());
        }
        return genuine;
    }

    /** This member, and those that it has heard lately. */
    List<Integer> answering() {
        return Stream.concat(
                        Stream.of(self),
                        heardAt.keySet().stream()
                                .filter(peer -> env.now() - heardAt.getOrDefault(peer, 0L) < SILENCE_NANOS))
                .toList();
    }

    boolean send(int to, PeerMessage.Builder message) {
        Endpoint endpoint = endpoints.get(to);
        if (endpoint != null) {
            message.setIncarnation(view.getIdentity().getIncarnation())
                    .setSender(self)
                    .setRecipient(to)
                    .addAllWitnessed(witnessed.get());
            env.send(endpoint, Envelope.newBuilder().setPeer(message));
        }
        return endpoint != null;
    }

    @Override
    public boolean send(int to, Message message) {
        return send(to, PeerMessage.newBuilder().setRaft(message.toByteString()));
    }

    @Override
    public void needsSnapshot(int source) {
        if (env.now() - askForSnapshotAt >= 0) {
            askForSnapshotAt = env.now() + HEARTBEAT_NANOS;
            send(source, PeerMessage.newBuilder().setWantsSnapshot(true));
        }
    }

    @Override
    public long nanos() {
        return env.now();
    }

    @Override
    public List<Integer> peers() {
        return List.copyOf(endpoints.keySet());
    }

    @Override
    public Placement placement() {
        return placement;
    }

    @Override
    public long delayNanos() {
        return 0;
    }
}
