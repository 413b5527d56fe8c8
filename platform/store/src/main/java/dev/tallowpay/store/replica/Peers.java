package dev.tallowpay.store.replica;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.Placement;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Holder;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.folder.Seat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of this node's shard that the roster has addresses for, by their numbers among the {@link Holders}. The
 * roster says nothing of who has a vote.
 */
final class Peers {
    private final Node node;
    private final Seat seat;
    /** Fixed for this run: a holder's promises must not pass to the next at the same address. */
    private final int self;

    private Map<Integer, Peer> others = Map.of();
    private Placement placement = new Holders(0);
    private @Nullable Peer ofOtherCluster;

    Peers(Node node, Seat seat) {
        this.node = node;
        this.seat = seat;
        self = node.roster().holders(shard()).stream()
                .filter(holder -> holder.peer().equals(node.self()))
                .map(Peers::numberOf)
                .findAny()
                .orElseThrow(() -> new IllegalStateException("the roster does not list " + node.self()));
        follow(node.roster());
        node.onRoster(this::follow);
    }

    private void follow(Roster roster) {
        others = roster.holders(shard()).stream()
                .filter(holder -> !holder.peer().equals(node.self()) && numberOf(holder) != self)
                .collect(Collectors.toMap(Peers::numberOf, Holder::peer));
        placement = new Holders(roster.preferredLeader(shard()));
    }

    private static int numberOf(Holder holder) {
        return Holders.of(holder.peer().index() % Roster.REPLICAS, holder.generation());
    }

    int shard() {
        return seat.shard();
    }

    int self() {
        return self;
    }

    List<Integer> others() {
        return List.copyOf(others.keySet());
    }

    /** The name of each one's node, which all holders of a seat share. */
    List<String> names(List<Integer> holders) {
        return holders.stream()
                .map(holder -> Tier.STORE.label() + "-" + (shard() * Roster.REPLICAS + Holders.seat(holder)))
                .toList();
    }

    /** A peer whose last message was dropped. */
    Optional<Peer> ofOtherCluster() {
        return Optional.ofNullable(ofOtherCluster);
    }

    Placement placement() {
        return placement;
    }

    boolean send(int to, Message message) {
        Peer peer = others.get(to);
        return peer != null
                && node.messenger()
                        .send(
                                peer,
                                message.toBuilder()
                                        .setCluster(seat.cluster())
                                        .setSenderGeneration(Holders.generation(self))
                                        .setRecipientGeneration(Holders.generation(to))
                                        .build()
                                        .toByteArray());
    }

    void sendToAll(Message message) {
        others.keySet().forEach(peer -> send(peer, message));
    }

    void onMessage(BiConsumer<Integer, Message> receiver) {
        node.messenger().onMessage((peer, bytes) -> {
            if (peer.tier() != Tier.STORE || peer.index() / Roster.REPLICAS != shard()) {
                return;
            }
            Message message = InPlace.parse(Message.parser(), UnsafeByteOperations.unsafeWrap(bytes));
            if (message.getCluster() != seat.cluster()) {
                ofOtherCluster = peer;
                return;
            }
            if (ofOtherCluster != null && ofOtherCluster.index() == peer.index()) {
                ofOtherCluster = null;
            }
            int from = Holders.of(peer.index() % Roster.REPLICAS, message.getSenderGeneration());
            if (others.containsKey(from) && message.getRecipientGeneration() == Holders.generation(self)) {
                receiver.accept(from, message);
            }
        });
    }
}
