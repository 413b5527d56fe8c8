package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Motion;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Vote;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Collects the votes of a map's hosts. Any node can speak for its host, since they all use the same folder. */
final class Canvass {
    private static final Duration TO_LOOK = Duration.ofSeconds(1);

    /** A vote waits for a disk that replicas keep busy. */
    private static final Duration TO_VOTE = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final Consoles consoles;
    private final Map<String, Posting> speakers = new HashMap<>();

    Canvass(Cluster cluster, Consoles consoles) {
        this.cluster = cluster;
        this.consoles = consoles;
    }

    /** A look finds a node that answers on each host, as far as a majority needs them. Other motions go to those. */
    Map<String, Vote> put(ClusterMap base, Motion motion) {
        if (!motion.isLook()) {
            return ask(List.copyOf(speakers.values()), motion);
        }
        Electorate electorate = Electorate.of(base);
        List<Posting> first = electorate.hosts().stream()
                .map(host -> nodesOf(base, host)
                        .filter(node -> node.equals(speakers.get(host)))
                        .findAny()
                        .or(() -> nodesOf(base, host).findFirst())
                        .orElseThrow())
                .toList();
        speakers.clear();
        Map<String, Vote> votes = ask(first, motion);
        if (!electorate.isMajority(votes.keySet())) {
            votes.putAll(ask(
                    electorate.hostsBut(votes.keySet()).stream()
                            .flatMap(host -> nodesOf(base, host))
                            .toList(),
                    motion));
        }
        return votes;
    }

    /** The nodes that answered last. */
    List<Slot> speakers() {
        return speakers.values().stream().map(cluster::slot).toList();
    }

    /** Of a name that is passing to a new machine, only the machine that has the first of its seats. */
    private static Stream<Posting> nodesOf(ClusterMap map, String host) {
        List<Posting> nodes =
                map.inForce().stream().filter(node -> node.host().equals(host)).toList();
        String address = nodes.stream()
                .filter(node -> node.tier() == Tier.STORE)
                .findFirst()
                .orElseThrow()
                .address();
        return nodes.reversed().stream().filter(node -> node.address().equals(address));
    }

    private Map<String, Vote> ask(List<Posting> nodes, Motion motion) {
        List<Optional<Vote>> answers = Consoles.each(nodes, node -> ask(node, motion));
        Map<String, Vote> votes = new TreeMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            Posting node = nodes.get(index);
            answers.get(index).ifPresent(vote -> {
                speakers.put(node.host(), node);
                votes.put(node.host(), vote);
            });
        }
        return votes;
    }

    private Optional<Vote> ask(Posting node, Motion motion) {
        String[] words =
                Stream.concat(Stream.of("vote"), motion.words().stream()).toArray(String[]::new);
        try (ConsoleClient console = consoles.connect(cluster.slot(node), motion.isLook() ? TO_LOOK : TO_VOTE)) {
            return Optional.of(Vote.parse(new String(console.ask(words), UTF_8)));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }
}
