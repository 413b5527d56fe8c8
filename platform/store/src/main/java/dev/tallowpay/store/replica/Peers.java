package dev.tallowpay.store.replica;

import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Trusted;
import java.util.List;
import java.util.function.BiConsumer;

/** The replicas of this node's shard, by their numbers within the group. */
final class Peers {
    private final Node node;
    private final List<Peer> replicas;

    Peers(Node node) {
        this.node = node;
        replicas = node.roster().replicas(shard());
    }

    int shard() {
        return node.self().index() / Roster.REPLICAS;
    }

    int self() {
        return node.self().index() % Roster.REPLICAS;
    }

    int preferredLeader() {
        return node.roster().preferredLeader(shard());
    }

    boolean send(int to, Message message) {
        return node.messenger().send(replicas.get(to), message.toByteArray());
    }

    void onMessage(BiConsumer<Integer, Message> receiver) {
        node.messenger().onMessage((peer, bytes) -> {
            int from = replicas.indexOf(peer);
            if (from >= 0) {
                receiver.accept(from, Trusted.parse(Message.parser(), bytes));
            }
        });
    }
}
