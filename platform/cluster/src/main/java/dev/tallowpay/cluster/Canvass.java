package dev.tallowpay.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.node.map.BallotBox;
import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Motion;
import dev.tallowpay.node.map.Posting;
import dev.tallowpay.node.map.Vote;
import dev.tallowpay.rpc.ConsoleClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Collects the votes of a map's hosts. Any node can speak for its host, since they all use the same folder. So can the
 * command, for the host that it runs on.
 */
final class Canvass {
    private static final Duration TO_LOOK = Duration.ofSeconds(1);

    /** A vote waits for a disk that replicas keep busy. */
    private static final Duration TO_VOTE = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final Consoles consoles;
    private final Map<Voter, Posting> speakers = new HashMap<>();

    /** Those of this folder's hosts that a majority needs, and on which no node answers. */
    private List<Voter> spokenFor = List.of();

    private List<Voter> forgetful = List.of();

    Canvass(Cluster cluster, Consoles consoles) {
        this.cluster = cluster;
        this.consoles = consoles;
    }

    /** A look finds a node that answers on each host, as far as a majority needs them. Other motions go to those. */
    Map<Voter, Vote> put(ClusterMap base, Motion motion) {
        if (!motion.isLook()) {
            Map<Voter, Vote> votes = ask(List.copyOf(speakers.values()), motion);
            votes.putAll(castHere(spokenFor, motion));
            return votes;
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
        Map<Voter, Vote> votes = ask(first, motion);
        if (!electorate.canDecide(votes)) {
            votes.putAll(ask(
                    electorate.hostsBut(votes.keySet()).stream()
                            .flatMap(host -> nodesOf(base, host))
                            .toList(),
                    motion));
        }
        spokenFor = electorate.canDecide(votes)
                ? List.of()
                : electorate.hostsBut(votes.keySet()).stream()
                        .filter(host -> nodesOf(base, host).anyMatch(cluster::keepsSeat))
                        .toList();
        votes.putAll(castHere(spokenFor, motion));
        forgetful = votes.entrySet().stream()
                .filter(vote -> vote.getValue().forgetful())
                .map(Map.Entry::getKey)
                .toList();
        return votes;
    }

    /** The hosts that had lost votes at the last look. */
    List<String> forgetful() {
        return Voter.names(forgetful);
    }

    /** The nodes that answered last. */
    List<Slot> speakers() {
        return speakers.values().stream().map(cluster::slot).toList();
    }

    private static Stream<Posting> nodesOf(ClusterMap map, Voter host) {
        return map.inForce().reversed().stream().filter(host::has);
    }

    private Map<Voter, Vote> castHere(Collection<Voter> hosts, Motion motion) {
        if (hosts.isEmpty()) {
            return Map.of();
        }
        try {
            Vote vote = new BallotBox(new Folder(cluster.dir()).maps()).cast(motion);
            return hosts.stream().collect(Collectors.toMap(host -> host, _ -> vote));
        } catch (IOException cannotVote) {
            return Map.of();
        }
    }

    private Map<Voter, Vote> ask(List<Posting> nodes, Motion motion) {
        List<Optional<Vote>> answers = Consoles.each(nodes, node -> ask(node, motion));
        Map<Voter, Vote> votes = new LinkedHashMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            Posting node = nodes.get(index);
            answers.get(index).ifPresent(vote -> {
                speakers.put(Voter.of(node), node);
                votes.put(Voter.of(node), vote);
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
