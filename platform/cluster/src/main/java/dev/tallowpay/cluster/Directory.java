package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.MapText;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes the map of a running cluster, from any of its machines. It needs one node that answers, and no
 * store group that serves: a change may be what a group is waiting for.
 */
public final class Directory {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final int WITNESSES = 8;

    private final Cluster cluster;
    private final Folder folder;
    private final Consoles consoles;

    /** Takes the changes. Every command picks the same node while the same ones answer, so that changes take turns. */
    private @Nullable Slot arbiter;

    public Directory(Cluster cluster) {
        this.cluster = cluster;
        this.folder = new Folder(cluster.dir());
        this.consoles = new Consoles(cluster);
    }

    /** Brings the folder and the cluster object up to what a few nodes know. Returns whether any answered. */
    public boolean refresh() {
        cluster.reload();
        return hear(witnesses());
    }

    /** The same, but it asks every node before it gives up. */
    public boolean find() {
        return refresh() || hear(cluster.slots());
    }

    /**
     * Makes the next version from the newest, and again if another command was first. Returns when one node has it; the
     * others hear from their peers.
     */
    public ClusterMap change(UnaryOperator<ClusterMap> change) {
        while (true) {
            if (arbiter == null && !find()) {
                throw new ClusterException("no node of " + cluster.dir() + " answers; bring it up, and run this again");
            }
            Slot asked = Objects.requireNonNull(arbiter);
            ClusterMap next = change.apply(cluster.map());
            Optional<ClusterMap> held = exchange(asked, Optional.of(next));
            held.ifPresentOrElse(this::keep, () -> arbiter = null);
            if (held.equals(Optional.of(next))) {
                return next;
            }
        }
    }

    /** Hands the map to these nodes, for one that has no link open would not hear of it until it had. */
    public void tell(Collection<Slot> slots) {
        Optional<ClusterMap> map = Optional.of(cluster.map());
        Consoles.each(slots, slot -> exchange(slot, map));
    }

    private boolean hear(List<Slot> slots) {
        List<Optional<ClusterMap>> answers = Consoles.each(slots, slot -> exchange(slot, Optional.empty()));
        arbiter = IntStream.range(0, slots.size())
                .filter(index -> answers.get(index).isPresent())
                .mapToObj(slots::get)
                .findFirst()
                .orElse(null);
        answers.stream()
                .flatMap(Optional::stream)
                .max(Comparator.comparingLong(ClusterMap::stamp))
                .ifPresent(this::keep);
        return arbiter != null;
    }

    private void keep(ClusterMap map) {
        folder.keep(map);
        cluster.reload();
    }

    /** The first store group, and a node of each of the first few hosts. */
    private List<Slot> witnesses() {
        Map<String, Slot> byHost = new LinkedHashMap<>();
        cluster.slots().stream()
                .filter(slot -> !slot.spare())
                .forEach(slot -> byHost.putIfAbsent(slot.host().name(), slot));
        return Stream.concat(
                        cluster.slots(Tier.STORE).stream().limit(Roster.REPLICAS),
                        byHost.values().stream().limit(WITNESSES))
                .distinct()
                .toList();
    }

    /** Returns the map that the node holds afterwards, if it answers. */
    private Optional<ClusterMap> exchange(Slot slot, Optional<ClusterMap> offered) {
        String[] words = Stream.concat(Stream.of("map"), offered.map(MapText::format).stream())
                .toArray(String[]::new);
        try (ConsoleClient console = consoles.connect(slot, PATIENCE)) {
            return Optional.of(MapText.parse(new String(console.ask(words), UTF_8)));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }
}
