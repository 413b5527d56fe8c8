package dev.tallowpay.control.plan;

import static dev.tallowpay.control.state.Cluster.CONTROL_GROUP;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.state.Cluster;
import dev.tallowpay.control.state.Draft;
import dev.tallowpay.control.state.Keys;
import dev.tallowpay.control.state.RefusedException;
import dev.tallowpay.control.state.SlotTable;
import dev.tallowpay.control.state.Views;
import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.control.wire.Group;
import dev.tallowpay.control.wire.Host;
import dev.tallowpay.control.wire.Identity;
import dev.tallowpay.control.wire.KeyKind;
import dev.tallowpay.control.wire.KeyRing;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.control.wire.Predecessor;
import dev.tallowpay.control.wire.Seat;
import dev.tallowpay.control.wire.Spec;
import dev.tallowpay.control.wire.Tier;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Makes charters. A charter is the view with which hosts start a new control group, whose first entry then makes it the
 * cluster's state. It starts no other node.
 */
public final class Charters {

    /** A lost control group may have decided things that no survivor has heard of. Their numbers are left unused. */
    private static final int LEAP = 10_000;

    private Charters() {}

    /** For a new cluster. */
    public static ClusterState found(Spec spec, ByteString linkKey, int format, RandomGenerator random) {
        Draft draft = new Draft(ClusterState.getDefaultInstance());
        draft.edit()
                .setIdentity(Identity.newBuilder().setIncarnation(random.nextLong() | 1))
                .setNextId(1)
                .setFormat(format)
                .setLinkKeys(Keys.ringOf(List.of(linkKey)));
        Specs.adopt(draft, spec);
        Seats.found(draft, CONTROL_GROUP, _ -> true);
        int groups = Specs.storeGroups(draft);
        IntStream.range(0, groups).forEach(group -> Seats.found(draft, group, _ -> true));
        draft.put(SlotTable.founding(groups));
        return draft.edit().setNextGroup(groups).setFoundingGroups(groups).build();
    }

    /**
     * For a cluster that is restored from a backup, on any hosts. The caller seeds each store node's folder with its
     * group's data, labelled with this charter's new id. The data remembers moves and retired keys, so their numbers go on
     * from well above the backup's.
     *
     * @param saved the state that the backup holds
     */
    public static ClusterState restore(ClusterState saved, Spec spec, ByteString linkKey, RandomGenerator random) {
        List<Group> groups = new Cluster(saved).storeGroups(group -> group.getStage() != Group.Stage.FOUNDING);
        Draft draft = new Draft(ClusterState.newBuilder()
                .setVersion(saved.getVersion() + LEAP)
                .setSpec(saved.getSpec().toBuilder().clearReplicas())
                .build());
        draft.edit()
                .setIdentity(
                        Identity.newBuilder().setCluster(random.nextLong() | 1).setIncarnation(random.nextLong() | 1))
                .setNextId(1)
                .setNextGroup(saved.getNextGroup())
                .setFoundingGroups(saved.getFoundingGroups())
                .setFormat(saved.getFormat())
                .setSalt(saved.getSalt())
                .addAllSlots(saved.getSlotsList())
                .addAllDivision(saved.getDivisionList())
                .setTokenKeys(KeyRing.newBuilder().setFloor(saved.getTokenKeys().getCurrent() + LEAP))
                .setLinkKeys(Keys.ringOf(List.of(linkKey)));
        Specs.adopt(draft, spec);
        Seats.found(draft, CONTROL_GROUP, _ -> true);
        for (Group group : groups) {
            Seats.found(draft, group.getId(), _ -> true);
            draft.put(draft.group(group.getId()).orElseThrow().toBuilder().setStage(group.getStage()));
        }
        return draft.edit().build();
    }

    /**
     * For a cluster whose control group has lost its majority. It gets a new incarnation and new keys, so neither a
     * node nor a caller can take it for the old one, should that still be running somewhere.
     *
     * @param newest the newest view that could be found
     * @param survivors the names of the hosts that are left
     * @param withoutIssuers makes the spec if the survivors may have missed an issuer's removal
     */
    public static ClusterState recover(
            ClusterState newest,
            Set<String> survivors,
            Function<ClusterState, Spec> withoutIssuers,
            RandomGenerator random) {
        Predecessor.Builder predecessor = Predecessor.newBuilder()
                .setIdentity(newest.getIdentity())
                .setVersion(newest.getVersion())
                .setPlacementSha256(Views.placementSha256(newest));
        if (!newest.getFounded() && newest.hasPredecessor()) {
            predecessor.setEarlier(newest.getPredecessor());
        }
        Draft draft = new Draft(newest);
        draft.edit()
                .setFounded(false)
                .setVersion(newest.getVersion() + LEAP)
                .setNextId(newest.getNextId() + LEAP)
                .setPredecessor(predecessor)
                .setIdentity(newest.getIdentity().toBuilder().setIncarnation(random.nextLong() | 1));
        int key = Math.max(
                        Keys.newest(newest.getTokenKeys()),
                        newest.getTokenKeys().getFloor())
                + LEAP;
        Keys.put(draft, KeyKind.TOKEN, Keys.withFloor(newest.getTokenKeys(), key));
        // The lost hosts may have retired any known link key. Those keys serve only to hand the charter out.
        int link = Keys.newest(newest.getLinkKeys()) + 1;
        Keys.put(
                draft,
                KeyKind.LINK,
                newest.getLinkKeys().toBuilder()
                        .addKeys(Keys.key(link, Keys.draw(random)))
                        .setCurrent(link));
        Spec spec = knowEveryRemoval(draft, survivors) ? newest.getSpec() : withoutIssuers.apply(newest);
        if (!spec.equals(newest.getSpec())) {
            Specs.adopt(draft, spec);
        }
        draft.remove(draft.group(CONTROL_GROUP).orElseThrow());
        // One member needs no other host to be reachable. The group widens by itself once it leads.
        Host host = new HostChooser(draft)
                .forNode(Tier.CONTROL, candidate -> survivors.contains(candidate.getName()))
                .orElseThrow(() -> new RefusedException("no host that answers may run the control group"));
        draft.edit()
                .addGroups(
                        Group.newBuilder().setId(CONTROL_GROUP).setFounders(1).setSeats(1));
        draft.add(
                Node.newBuilder()
                        .setTier(Tier.CONTROL)
                        .setSeat(Seat.newBuilder().setGroup(CONTROL_GROUP)),
                host);
        return draft.edit().build();
    }

    /** A removal ends only when it has reached at least two replicas of each group. */
    private static boolean knowEveryRemoval(Cluster cluster, Set<String> survivors) {
        return cluster.storeGroups(group -> !cluster.isUnused(group)).stream()
                .anyMatch(group -> cluster.replicas(group.getId()).stream()
                                .filter(replica -> !survivors.contains(replica.getHost()))
                                .count()
                        < 2);
    }

    /**
     * The first entry. The cluster's id and token key are drawn only now, so a cluster that is begun again from a copy
     * of a charter is another cluster, and accepts no token of the first.
     *
     * @param wrap encrypts a token key for the view
     */
    public static Draft firstEntry(ClusterState charter, RandomGenerator random, UnaryOperator<ByteString> wrap) {
        Draft draft = new Draft(charter);
        if (charter.getIdentity().getCluster() == 0) {
            draft.edit().setSalt(Keys.draw(random)).getIdentityBuilder().setCluster(random.nextLong() | 1);
        }
        KeyRing tokens = charter.getTokenKeys();
        if (Keys.accepted(tokens).isEmpty()) {
            int version = Math.max(1, tokens.getFloor());
            Keys.put(
                    draft,
                    KeyKind.TOKEN,
                    tokens.toBuilder()
                            .addKeys(Keys.key(version, wrap.apply(Keys.draw(random))))
                            .setCurrent(version));
        }
        if (charter.hasPredecessor()) {
            KeyRing links = charter.getLinkKeys();
            Keys.put(draft, KeyKind.LINK, Keys.withFloor(links, links.getCurrent()));
        }
        draft.put(draft.group(CONTROL_GROUP).orElseThrow().toBuilder().setStage(Group.Stage.SERVING));
        draft.edit().setFounded(true);
        draft.because("founded");
        return draft;
    }
}
