package dev.tallowpay.store.replica;

import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.raft.InPlace;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.store.folder.Seat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The replicas of this node's shard, by their numbers within the group. */
final class Peers {
    private final Node node;
    private final Seat seat;
    private final List<Peer> replicas;

    private @Nullable Peer ofOtherCluster;

    Peers(Node node, Seat seat) {
        this.node = node;
        this.seat = seat;
        replicas = node.roster().replicas(shard());
    }

    int shard() {
        return seat.shard();
    }

    int self() {
        return seat.replica();
    }

    /** A peer whose last message was dropped. */
    Optional<Peer> ofOtherCluster() {
        return Optional.ofNullable(ofOtherCluster);
    }

    int preferredLeader() {
        return node.roster().preferredLeader(shard());
    }

    boolean send(int to, Message message) {
        return node.messenger()
                .send(
                        replicas.get(to),
                        message.toBuilder().setCluster(seat.cluster()).build().toByteArray());
    }

    void onMessage(BiConsumer<Integer, Message> receiver) {
        node.messenger().onMessage((peer, bytes) -> {
            int from = replicas.indexOf(peer);
            if (from < 0) {
                return;
            }
            Message message = InPlace.parse(Message.parser(), UnsafeByteOperations.unsafeWrap(bytes));
            if (message.getCluster() != seat.cluster()) {
                ofOtherCluster = peer;
                return;
            }
            if (peer.equals(ofOtherCluster)) {
                ofOtherCluster = null;
            }
            receiver.accept(from, message);
        });
    }
}
