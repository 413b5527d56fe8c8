package dev.tallowpay.cluster.cut;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.protobuf.Message;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.remote.Consoles;
import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Nothing;
import dev.tallowpay.store.api.v4.Query;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What the replicas of all store groups, on all hosts, said of themselves at one time. */
public final class Groups {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration WRITE_PATIENCE = Duration.ofSeconds(10);

    /** A follower further behind than this many entries would keep settlement waiting while it caught up. */
    private static final long MOST_LAG = 500;

    private record Replica(Slot slot, JsonNode facts, boolean stopped) {
        boolean is(String role) {
            return facts.path("role").asText().equals(role);
        }

        boolean fit() {
            return (is("leader") || is("follower"))
                    && facts.path("state").asText().equals("ready")
                    && !facts.path("disk_failing").asBoolean()
                    && !facts.path("damaged").asBoolean();
        }
    }

    private final Consoles consoles;
    private final List<Integer> numbers;
    private final List<Replica> replicas;

    public Groups(Cluster cluster) {
        Consoles way = new Consoles(cluster);
        consoles = way;
        numbers = cluster.layout().groups();
        replicas = Consoles.each(
                cluster.layout().allSlots().stream().filter(Slot::isReplica).toList(), slot -> {
                    try {
                        return new Replica(slot, way.ask(slot, PATIENCE, "status"), false);
                    } catch (IOException silent) {
                        return new Replica(slot, MissingNode.getInstance(), silent instanceof ConnectException);
                    }
                });
    }

    List<Integer> numbers() {
        return numbers;
    }

    /** One that is only slow or cut off does not count. */
    boolean allStopped() {
        return replicas.stream().allMatch(Replica::stopped);
    }

    boolean allHaveLeaders() {
        return numbers.stream().allMatch(group -> has(group, "leader"));
    }

    /** Whether a replica of the group has this role. */
    boolean has(int group, String role) {
        return of(group).anyMatch(replica -> replica.is(role));
    }

    /** Whether its leader answers reads, which one that has just been elected, or is in doubt, does not. */
    boolean serves(int group) {
        try {
            return ask(
                            group,
                            "query",
                            Query.newBuilder()
                                    .setStanding(Nothing.getDefaultInstance())
                                    .build())
                    .hasFindings();
        } catch (IOException notYet) {
            return false;
        }
    }

    List<Slot> replicasOf(int group) {
        return of(group).map(Replica::slot).toList();
    }

    /** Whether the group's leader reports this fact. */
    boolean says(int group, String fact) throws IOException {
        return leading(group).facts().has(fact);
    }

    int format(int group) throws IOException {
        return leading(group).facts().path("format").asInt();
    }

    boolean anySays(String fact) {
        return replicas.stream()
                .anyMatch(replica -> replica.is("leader") && replica.facts().has(fact));
    }

    /** Asks each leader again, and throws if it knows that its group has lost history. */
    void requireHistory(List<Integer> groups) throws IOException {
        for (int group : groups) {
            JsonNode loss = consoles.ask(leader(group), PATIENCE, "status").get("history_lost");
            if (loss != null) {
                throw new LastingFailure("store group %s has lost history: %s".formatted(group, loss.asText()));
            }
        }
    }

    Answer ask(int group, String command, Message request) throws IOException {
        return write(group, command, HexFormat.of().formatHex(request.toByteArray()));
    }

    /** Has the group's leader put a command through its log. Throws if the store turns it down. */
    Answer write(int group, String... words) throws IOException {
        return taken(group, words[0], Answer.parseFrom(askLeader(group, words)));
    }

    byte[] askLeader(int group, String... words) throws IOException {
        Slot leader = leader(group);
        try (ConsoleClient console = consoles.connect(leader, WRITE_PATIENCE)) {
            return console.ask(words);
        } catch (IOException e) {
            throw new LeaderFailure(new NodeFailure(leader, e));
        }
    }

    static Answer taken(int group, String command, Answer answer) throws IOException {
        String reason = switch (answer.getKindCase()) {
            case INVALID -> answer.getInvalid();
            case REJECTION -> answer.getRejection().getReason().name().toLowerCase(Locale.ROOT);
            case NOT_HERE -> "the slot is elsewhere";
            default -> null;
        };
        if (reason != null) {
            throw new IOException("store group %s turned down '%s': %s".formatted(group, command, reason));
        }
        return answer;
    }

    public Slot leader(int group) throws IOException {
        return leading(group).slot();
    }

    /**
     * The replica to take a checkpoint from: one of those named, because its files have been copied before, or else a
     * follower, whose flush no caller waits for.
     */
    Slot source(int group, Set<String> preferred, Map<String, Integer> failures) throws IOException {
        Replica leader = leading(group);
        long commit = leader.facts().path("commit").asLong();
        return of(group)
                .filter(replica ->
                        replica.fit() && replica.facts().path("applied").asLong() >= commit - MOST_LAG)
                .min(Comparator.comparing((Replica replica) ->
                                failures.getOrDefault(replica.slot().name(), 0))
                        .thenComparing(
                                replica -> !preferred.contains(replica.slot().name()))
                        .thenComparing(replica -> replica.is("leader")))
                .orElse(leader)
                .slot();
    }

    private Replica leading(int group) throws IOException {
        return of(group)
                .filter(replica -> replica.is("leader"))
                .max(Comparator.comparingLong(
                        replica -> replica.facts().path("term").asLong()))
                .orElseThrow(() -> new LeaderFailure(group));
    }

    private Stream<Replica> of(int group) {
        return replicas.stream().filter(replica -> replica.slot().group() == group);
    }
}
