package dev.tallowpay.node;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The roster as a file that all nodes share: a line of tier, index, address and port for each slot. */
public final class RosterFile {
    private RosterFile() {}

    public static String format(List<Peer> peers) {
        StringBuilder text = new StringBuilder();
        for (Peer peer : peers) {
            InetSocketAddress address = peer.address();
            text.append(peer.tier().name() + " " + peer.index() + " " + address.getHostString() + " "
                    + address.getPort() + "\n");
        }
        return text.toString();
    }

    /** Resolves names here and now, because the loop must never wait for DNS. */
    static Roster read(Path file) throws IOException {
        List<Peer> peers = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            String[] words = line.split(" ", -1);
            InetSocketAddress address =
                    new InetSocketAddress(InetAddress.getByName(words[2]), Integer.parseInt(words[3]));
            peers.add(new Peer(Tier.valueOf(words[0]), Integer.parseInt(words[1]), address));
        }
        return new Roster(peers);
    }
}
