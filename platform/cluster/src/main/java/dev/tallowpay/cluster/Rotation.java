package dev.tallowpay.cluster;

import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.node.Membership;
import dev.tallowpay.node.ReplacedKeys;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Replaces a key while nodes run. The new one is first only accepted, and comes into use once every node on every host
 * accepts it. The old one is accepted until it is retired. Each step may be interrupted and repeated.
 */
public final class Rotation {
    /** Nodes read their key files once a second, and a lease lasts no longer than this. */
    private static final Duration LIMIT = Duration.ofSeconds(5);

    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int NAMES_SHOWN = 8;

    public enum Key {
        TOKEN,
        LINK
    }

    /** The fingerprints of the keys that a node accepts, if it said. Of release 0.4.0, only a gateway names token keys. */
    private record Holder(Slot slot, boolean answered, Optional<List<String>> keys) {}

    private final Cluster cluster;
    private final Folder folder;
    private final RotatingKey files;
    private final Predicate<Slot> uses;

    public Rotation(Cluster cluster, Key key) {
        this.cluster = cluster;
        this.folder = new Folder(cluster.dir());
        this.files = new RotatingKey(key == Key.TOKEN ? folder.tokenKey() : folder.linkSecret());
        this.uses = slot -> key == Key.LINK || slot.tier() == Tier.GATEWAY;
    }

    /** Brings the key in the {@code .next} file into use. It makes one if there is none. */
    public void rotate() throws IOException {
        byte[] next = folder.locked(this::announce);
        String fingerprint = RotatingKey.fingerprint(next);
        List<Slot> lacking = await(cluster.slotsWithArrivals(), keyName(), keys -> keys.contains(fingerprint));
        if (!lacking.isEmpty()) {
            throw new ClusterException(
                    "the new key is not in use yet, because %s have not confirmed it. Copy %s to every other host, see that its nodes answer, and run this again on each"
                            .formatted(names(lacking), files.next()));
        }
        folder.locked(() -> {
            if (isWaiting(next)) {
                // The same key may have been copied here again, after it came into use.
                if (!Arrays.equals(next, folder.read(files.current()))) {
                    folder.write(files.previous(), folder.read(files.current()));
                    noteReplaced(folder.read(files.current()));
                }
                folder.rename(files.next(), files.current());
            } else if (!Arrays.equals(next, folder.read(files.current()))) {
                throw new ClusterException(files.next() + " has changed meanwhile; run this again");
            }
            return files;
        });
    }

    /** Ends a rotation. Returns when this machine's nodes no longer accept the old key, and no lease on it that they gave holds. */
    public void retire() throws IOException {
        List<String> kept = folder.locked(() -> {
            if (Files.exists(files.next()) && outgoing().isEmpty()) {
                throw new InputException(files.next() + " is not in use yet; finish that rotation first");
            }
            dropPrevious();
            return Secrets.accepted(files.current()).stream()
                    .map(RotatingKey::fingerprint)
                    .toList();
        });
        List<Slot> local =
                cluster.slotsWithArrivals().stream().filter(cluster::isLocal).toList();
        List<Slot> lagging = await(local, keyName(), kept::containsAll);
        if (lagging.isEmpty() && files.current().equals(folder.tokenKey())) {
            List<Slot> replicas =
                    local.stream().filter(slot -> slot.tier() == Tier.STORE).toList();
            lagging = await(replicas, Membership.LEASED_TOKEN_KEYS, List::isEmpty);
        }
        if (!lagging.isEmpty()) {
            throw new ClusterException(names(lagging) + " have not confirmed that they have let go of the old key");
        }
    }

    private byte[] announce() {
        Secrets.complete(folder);
        // There is room for one old key. A new key that is accepted already pushes none out.
        if (outgoing()
                .filter(old -> !isWaiting(old) && !isWaiting(folder.read(files.current())))
                .isPresent()) {
            throw new InputException("the last rotation's old key is still accepted; end that one with --retire first");
        }
        if (!Files.exists(files.next())) {
            folder.write(files.next(), Secrets.random());
        } else if (!files.hasNext()) {
            throw new InputException(files.next() + " is empty; copy it here again");
        }
        Privacy.enforce(folder);
        try {
            files.sync();
        } catch (IOException e) {
            throw new ClusterException("cannot sync " + files.next(), e);
        }
        return folder.read(files.next());
    }

    /** A restore or release 0.4.0 may have put it there, without a note. A leaked key must go even if the disk is full. */
    private void dropPrevious() {
        try {
            if (Files.exists(files.previous())) {
                byte[] previous = folder.read(files.previous());
                if (!Arrays.equals(previous, folder.read(files.current()))) {
                    // A host that missed the key's turn, and was given the key files, has it twice.
                    if (isWaiting(previous)) {
                        folder.delete(files.next());
                    }
                    noteReplaced(previous);
                }
            }
        } finally {
            folder.delete(files.previous());
        }
    }

    private void noteReplaced(byte[] key) {
        try {
            if (files.current().equals(folder.tokenKey())) {
                new ReplacedKeys(files.current()).add(RotatingKey.fingerprint(key));
            }
        } catch (IOException e) {
            throw new ClusterException(
                    "cannot note the old key in " + folder.dir() + ", for gateways whose hosts miss its retirement", e);
        }
    }

    private boolean isWaiting(byte[] key) {
        return Files.exists(files.next()) && Arrays.equals(key, folder.read(files.next()));
    }

    private Optional<byte[]> outgoing() {
        try {
            return files.outgoing();
        } catch (IOException e) {
            throw new InputException("cannot use a key: " + e.getMessage());
        }
    }

    /** Returns the nodes that are still in the way when the time is up. */
    private List<Slot> await(List<Slot> slots, String name, Predicate<List<String>> satisfied) {
        Consoles consoles = new Consoles(cluster);
        long giveUpAt = System.nanoTime() + LIMIT.toNanos();
        while (true) {
            boolean last = System.nanoTime() - giveUpAt > 0;
            List<Holder> asked = Consoles.each(slots, slot -> ask(consoles, slot, name));
            List<Slot> inTheWay = asked.stream()
                    .filter(holder ->
                            holder.keys().map(satisfied.negate()::test).orElseGet(() -> matters(holder.slot(), asked)))
                    .map(Holder::slot)
                    .toList();
            if (inTheWay.isEmpty() || last) {
                return inTheWay;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    /**
     * A node that is down reads its host's files when it starts. On another host, a neighbour must vouch for those. A spare
     * may have none, and is refused at its start if its host has missed the key. A replica uses no token key, but a gateway
     * needs two of a group to know its own.
     */
    private boolean matters(Slot slot, List<Holder> asked) {
        if (uses.test(slot)) {
            return cluster.isLocal(slot) ? cluster.pid(slot).isPresent() : !slot.spare() && !isHeardOf(slot, asked);
        }
        return slot.tier() == Tier.STORE
                && !isHeardOf(slot, asked)
                && asked.stream()
                                .map(Holder::slot)
                                .filter(replica -> replica.tier() == Tier.STORE && replica.group() == slot.group())
                                .filter(replica -> !isHeardOf(replica, asked))
                                // A seat that is moving has two holders, and either may have it when a gateway asks.
                                .map(Slot::index)
                                .distinct()
                                .count()
                        > Roster.REPLICAS / 2;
    }

    private boolean isHeardOf(Slot slot, List<Holder> asked) {
        return cluster.isLocal(slot)
                || asked.stream()
                        .anyMatch(
                                other -> other.answered() && other.slot().host().equals(slot.host()));
    }

    private String keyName() {
        return String.valueOf(files.current().getFileName());
    }

    private Holder ask(Consoles consoles, Slot slot, String name) {
        try {
            return new Holder(
                    slot,
                    true,
                    Optional.ofNullable(
                                    consoles.ask(slot, PATIENCE, "membership").get(name))
                            .map(keys -> keys.asText().isEmpty()
                                    ? List.of()
                                    : List.of(keys.asText().split(" ", -1))));
        } catch (IOException silent) {
            return new Holder(slot, false, Optional.empty());
        }
    }

    private static List<String> names(List<Slot> slots) {
        return slots.stream().limit(NAMES_SHOWN).map(Slot::name).toList();
    }
}
