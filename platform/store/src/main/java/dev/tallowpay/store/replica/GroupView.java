package dev.tallowpay.store.replica;

import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.SeatPlacement;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.store.archive.ArchiveSettings;
import dev.tallowpay.store.archive.Viewpoint;
import dev.tallowpay.store.folder.Seat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the node's newest view of the cluster says of a replica and its group. Use on the loop. */
public final class GroupView {
    private final Seat seat;
    /** Fixed for this run: a replica's promises must not pass to the next one at the same address. */
    private final int self;

    private final List<Integer> founders;
    private final Map<Integer, String> names = new HashMap<>();
    private final Node node;
    private SeatPlacement placement = new SeatPlacement(List.of(), Long.MAX_VALUE);
    private volatile ClusterState view;
    private boolean mayBegin;
    private boolean drained;
    private int tokenFloor;
    private int issuerRemovals;
    private volatile Optional<ArchiveSettings> archive = Optional.empty();

    /** The node must have a seat. */
    public GroupView(ClusterState view, Node node) {
        this.node = node;
        seat = new Seat(
                view.getIdentity().getCluster(),
                node.getSeat().getGroup(),
                node.getSeat().getNumber());
        self = node.getSeat().getReplica();
        founders = SeatPlacement.founders(new Cluster(view).groupOf(node));
        this.view = view;
        follow(view);
    }

    public void follow(ClusterState view) {
        this.view = view;
        Cluster cluster = new Cluster(view);
        placement = SeatPlacement.of(cluster, cluster.groupOf(node));
        mayBegin = cluster.mayBegin(node);
        drained = cluster.node(node.getId()).filter(cluster::isDrained).isPresent();
        archive = ArchiveSettings.of(view);
        tokenFloor = view.getTokenKeys().getFloor();
        hearOfIssuerRemovals(view.getSpec().getIssuerRemovals());
        cluster.replicas(seat.shard())
                .forEach(replica -> names.put(replica.getSeat().getReplica(), Cluster.name(replica)));
    }

    /** Any thread may ask. */
    public Optional<ArchiveSettings> archive() {
        return archive;
    }

    /** Any thread may ask. */
    public ClusterState view() {
        return view;
    }

    /** Any thread may ask. */
    public Viewpoint viewpoint() {
        return Viewpoint.of(view, node.getHost());
    }

    public Seat seat() {
        return seat;
    }

    /** The replica's id in its group. */
    int self() {
        return self;
    }

    List<Integer> founders() {
        return founders;
    }

    /** Those that the view wants, in rising order. */
    public List<Integer> voters() {
        return placement.voters().stream().sorted().toList();
    }

    Placement placement() {
        return placement;
    }

    /** Whether the group has yet to serve, and so may begin on empty disks. */
    boolean mayBegin() {
        return mayBegin;
    }

    /** Whether an operator has taken its host out of service. */
    boolean drained() {
        return drained;
    }

    public boolean foundsTheCluster() {
        return mayBegin && seat.shard() < view.getFoundingGroups();
    }

    int tokenFloor() {
        return tokenFloor;
    }

    int issuerRemovals() {
        return issuerRemovals;
    }

    /** A peer's count is as good as a view's, so a leader knows of every removal that one of its voters has saved. */
    public void hearOfIssuerRemovals(int count) {
        issuerRemovals = Math.max(issuerRemovals, count);
    }

    /** Of its node. A log can name a replica that no view of this run has had. */
    String name(int replica) {
        return names.getOrDefault(replica, "replica " + replica);
    }
}
