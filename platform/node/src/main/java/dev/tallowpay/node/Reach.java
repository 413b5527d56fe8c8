package dev.tallowpay.node;

import dev.tallowpay.rpc.Peer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** The console's question whether this node could open a link to others, which it may not have been told to call yet. */
final class Reach {
    private static final int PATIENCE_MILLIS = 1_000;
    private static final int AT_ONCE = 64;

    private Reach() {}

    /** @param targets each an address, a colon and a port */
    static CompletableFuture<byte[]> answer(Peer own, List<String> targets) {
        return CompletableFuture.supplyAsync(
                () -> JsonLine.of(Map.of(
                        "unreached",
                        targets.stream()
                                .gather(Gatherers.mapConcurrent(
                                        AT_ONCE, target -> Map.entry(target, connects(own, target))))
                                .filter(result -> !result.getValue())
                                .map(Map.Entry::getKey)
                                .toList())),
                Thread.ofPlatform().name("reach").daemon()::start);
    }

    private static boolean connects(Peer own, String target) {
        int colon = target.lastIndexOf(':');
        var address = new InetSocketAddress(target.substring(0, colon), Integer.parseInt(target.substring(colon + 1)));
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.bind(own.sourceFor(address));
            socket.connect(address, PATIENCE_MILLIS);
            return true;
        } catch (IOException unreached) {
            return false;
        }
    }
}
