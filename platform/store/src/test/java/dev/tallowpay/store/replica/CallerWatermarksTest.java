package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.raft.log.Disk;
import dev.tallowpay.rpc.Callers;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Recollections;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.folder.WatermarkFile;
import dev.tallowpay.store.trust.Watermark;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallerWatermarksTest {
    private static final Peer LEDGER = peer(Tier.LEDGER, 0);
    private static final Peer PRICING = peer(Tier.PRICING, 0);

    @TempDir
    Path folder;

    @Test
    void aSilentCallerOfEitherTierIsAwaitedButNotForEver() {
        assertThat(ticksOfWaiting(LEDGER, PRICING)).isEqualTo(5);
        assertThat(ticksOfWaiting(PRICING)).isEqualTo(25);
        assertThat(ticksOfWaiting(LEDGER)).isEqualTo(25);
    }

    private int ticksOfWaiting(Peer... heard) {
        List<Peer> peers = new ArrayList<>(List.of(peer(Tier.GATEWAY, 0), PRICING, LEDGER));
        for (int seat = 0; seat < 3; seat++) {
            peers.add(peer(Tier.STORE, seat));
        }
        Map<String, Object> parts = Map.of(
                "roster", new Roster(peers),
                "callers", new Callers(Set.of(heard), Set.of()),
                "recollections", new Recollections());
        Node node = (Node) Proxy.newProxyInstance(
                Node.class.getClassLoader(),
                new Class<?>[] {Node.class},
                (_, method, _) -> parts.get(method.getName()));
        WatermarkFile none = new WatermarkFile(folder.resolve("none"), 1, 0);
        CallerWatermarks callers =
                new CallerWatermarks(node, new Watermark(none, none, new Disk() {}, _ -> OptionalInt.empty()), 1);
        int ticks = 0;
        for (; !callers.heard() && ticks < 100; ticks++) {
            callers.tick();
        }
        return ticks;
    }

    private static Peer peer(Tier tier, int index) {
        return new Peer(tier, index, InetSocketAddress.createUnresolved("node", 1));
    }
}
