package dev.tallowpay.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.SlotTable;
import dev.tallowpay.rpc.Tier;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MapViewTest {
    private final Map<String, String> dns = new ConcurrentHashMap<>(Map.of("h0", "192.0.2.1", "h1", "192.0.2.2"));

    @Test
    @Timeout(60)
    void aHostWhoseNameIsGoneIsListedWithoutAnAddressUntilItIsBack() {
        List<Posting> nodes = Stream.of(Tier.values())
                .flatMap(tier -> IntStream.range(0, 3).mapToObj(index -> posting(tier, index)))
                .toList();
        ClusterMap map = new ClusterMap(1, List.of(), nodes, SlotTable.founding(1));
        HostNames names = new HostNames(this::resolve, Duration.ofMillis(1));
        CompletableFuture<Boolean> found = new CompletableFuture<>();
        names.onFound(() -> found.complete(true));
        MapView view = new MapView(nodes.getFirst(), names);

        Roster without = view.rosterOf(map).orElseThrow();
        dns.put("h2", "192.0.2.3");
        found.join();
        Roster with = view.rosterOf(map).orElseThrow();

        assertThat(without.replicas(0))
                .map(peer -> peer.address().isUnresolved())
                .containsExactly(false, false, true);
        assertThat(with.replicas(0)).map(Peer::address).noneMatch(address -> address.isUnresolved());
        assertThat(without.preferredLeader(0)).isEqualTo(with.preferredLeader(0));
    }

    private InetAddress resolve(String name) throws UnknownHostException {
        String address = dns.get(name);
        if (address == null) {
            throw new UnknownHostException(name);
        }
        return InetAddress.ofLiteral(address);
    }

    private static Posting posting(Tier tier, int index) {
        Posting.Ports ports = new Posting.Ports(20_000 + tier.ordinal(), 0, 0);
        return new Posting(tier, index, Posting.Stage.LISTED, "h" + index, "h" + index, ports, 0, false);
    }
}
