package dev.tallowpay.store.replica;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.control.state.Timing;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Holder;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The other replicas of this node's group that the roster has addresses for, by id. It says nothing of who has a vote. */
final class Peers {
    private final Node node;
    private final GroupView group;
    private final Map<Integer, Long> heardAtNanos = new HashMap<>();

    private Map<Integer, Peer> others = Map.of();
    private Set<Integer> elsewhere = Set.of();
    private @Nullable Peer ofOtherCluster;

    Peers(Node node, GroupView group) {
        this.node = node;
        this.group = group;
        follow(node.roster());
        node.onRoster(this::follow);
    }

    private void follow(Roster roster) {
        others = roster.holders(shard()).stream()
                .filter(holder -> holder.id() != self())
                .collect(Collectors.toMap(Holder::id, Holder::peer));
        elsewhere = others.entrySet().stream()
                .filter(other ->
                        !other.getValue().isOnLoopback() && !other.getValue().sharesMachineWith(node.self()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    int shard() {
        return group.seat().shard();
    }

    int self() {
        return group.self();
    }

    List<Integer> others() {
        return List.copyOf(others.keySet());
    }

    boolean isElsewhere(int replica) {
        return elsewhere.contains(replica);
    }

    /** A link within this machine says nothing of its network. */
    boolean allAreElsewhere() {
        return elsewhere.size() == others.size();
    }

    /** How much each link to another replica lags. */
    LongStream lagsNanos() {
        return others.values().stream().mapToLong(node.messenger()::lagNanos);
    }

    /** This replica, and those that have lately sent it anything. */
    List<Integer> answering() {
        long now = node.loop().nanos();
        heardAtNanos.values().removeIf(at -> now - at > Timing.SILENCE_NANOS);
        return Stream.concat(Stream.of(self()), heardAtNanos.keySet().stream())
                .sorted()
                .toList();
    }

    List<String> names(List<Integer> replicas) {
        return replicas.stream().map(group::name).toList();
    }

    /** A peer whose last message was dropped. */
    Optional<Peer> ofOtherCluster() {
        return Optional.ofNullable(ofOtherCluster);
    }

    Placement placement() {
        return group.placement();
    }

    boolean send(int to, Message message) {
        Peer peer = others.get(to);
        return peer != null
                && node.messenger()
                        .send(
                                peer,
                                message.toBuilder()
                                        .setCluster(group.seat().cluster())
                                        .setSender(self())
                                        .setRecipient(to)
                                        .setIssuerRemovals(group.issuerRemovals())
                                        .build()
                                        .toByteArray());
    }

    void sendToAll(Message message) {
        others.keySet().forEach(peer -> send(peer, message));
    }

    void onMessage(BiConsumer<Integer, Message> receiver) {
        node.messenger().onMessage((peer, bytes) -> {
            if (!others.containsValue(peer)) {
                return;
            }
            Message message = InPlace.parse(Message.parser(), UnsafeByteOperations.unsafeWrap(bytes));
            if (message.getCluster() != group.seat().cluster()) {
                ofOtherCluster = peer;
                return;
            }
            if (peer.equals(ofOtherCluster)) {
                ofOtherCluster = null;
            }
            if (peer.equals(others.get(message.getSender())) && message.getRecipient() == self()) {
                heardAtNanos.put(message.getSender(), node.loop().nanos());
                group.hearOfIssuerRemovals(message.getIssuerRemovals());
                receiver.accept(message.getSender(), message);
            }
        });
    }
}
