package dev.tallowpay.node.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.node.map.Posting.Stage;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The cluster's directory: which nodes exist, where they listen, and which are to come or go. It only says where to
 * look. Each store group's own log says who its members are and which slots it holds, so a stale map costs time and
 * never a right answer.
 */
public record ClusterMap(Lineage lineage, List<Machine> machines, List<Posting> postings, SlotTable slots) {
    public ClusterMap {
        postings = postings.stream()
                .sorted(Comparator.comparing(Posting::tier)
                        .thenComparingInt(Posting::index)
                        .thenComparing(posting -> !posting.inForce()))
                .toList();
    }

    public ClusterMap(int version, List<Machine> machines, List<Posting> postings, SlotTable slots) {
        this(new Lineage(version, version, List.of()), machines, postings, slots);
    }

    /** Names a map: its version, and then a checksum. */
    public long stamp() {
        CRC32C checksum = new CRC32C();
        checksum.update(MapText.format(this).getBytes(UTF_8));
        return (long) version() << Integer.SIZE | checksum.getValue();
    }

    static int versionOf(long stamp) {
        return (int) (stamp >> Integer.SIZE);
    }

    public int version() {
        return lineage.version();
    }

    public boolean follows(ClusterMap earlier) {
        return lineage().follows(earlier.lineage());
    }

    /** Whether the two are of different histories, so that neither may take the other's place. */
    public boolean isRivalOf(ClusterMap other) {
        return !equals(other) && !follows(other) && !other.follows(this);
    }

    /** This version, as the hosts are to vote on it. Until then a new version counts as an edit. */
    public ClusterMap asAgreed() {
        return new ClusterMap(lineage.asAgreed(), machines, postings, slots);
    }

    /** This version, as decided without a majority. */
    public ClusterMap withBreak() {
        return new ClusterMap(lineage.withBreak(stamp()), machines, postings, slots);
    }

    public List<Posting> inForce() {
        return postings.stream().filter(Posting::inForce).toList();
    }

    public List<Posting> inForce(Tier tier) {
        return postings.stream()
                .filter(posting -> posting.inForce() && posting.tier() == tier)
                .toList();
    }

    public Optional<Posting> inForce(Posting node) {
        return postings.stream()
                .filter(posting -> posting.inForce() && posting.isSameNodeAs(node))
                .findAny();
    }

    /** New nodes, and the new places of nodes that are moving. */
    public List<Posting> arrivals() {
        return postings.stream().filter(posting -> !posting.inForce()).toList();
    }

    /** A tier as it will be once the change under way has ended. */
    public List<Posting> intended(Tier tier) {
        Map<Integer, Posting> last = new TreeMap<>();
        postings.stream()
                .filter(posting -> posting.tier() == tier && posting.stage() != Stage.LEAVING)
                .forEach(posting -> last.put(posting.index(), posting));
        return List.copyOf(last.values());
    }

    /** The next version, or this one if nothing differs. */
    public ClusterMap with(List<Machine> nextMachines, List<Posting> nextPostings, SlotTable nextSlots) {
        return new ClusterMap(lineage, nextMachines, nextPostings, nextSlots).equals(this)
                ? this
                : new ClusterMap(lineage.next(), nextMachines, nextPostings, nextSlots);
    }

    public ClusterMap with(List<Posting> next) {
        return with(machines, next, slots);
    }

    public ClusterMap with(SlotTable next) {
        return with(machines, postings, next);
    }

    /** Puts these arrivals in force, each in place of any earlier process of its name. One that is no arrival is skipped. */
    public ClusterMap listing(Collection<Posting> ready) {
        List<Posting> arrived = arrivals().stream().filter(ready::contains).toList();
        return with(Stream.concat(
                        postings.stream().filter(posting -> arrived.stream().noneMatch(posting::isSameNodeAs)),
                        arrived.stream().map(posting -> posting.withStage(Stage.LISTED)))
                .toList());
    }

    /** Changes one posting, if it is still there. */
    public ClusterMap changing(Posting old, Posting next) {
        return with(postings.stream()
                .map(posting -> posting.equals(old) ? next : posting)
                .toList());
    }

    public ClusterMap withoutLeavers() {
        return with(postings.stream()
                .filter(posting -> posting.stage() != Stage.LEAVING)
                .toList());
    }
}
