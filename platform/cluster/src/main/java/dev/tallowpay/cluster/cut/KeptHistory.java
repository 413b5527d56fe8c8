package dev.tallowpay.cluster.cut;

import com.google.protobuf.Message;
import dev.tallowpay.cluster.Cluster;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.backup.KeptLog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Asks the running groups what they have of another history. */
final class KeptHistory {
    /** The most questions in one command. */
    static final int AT_ONCE = 256;

    private final Cluster cluster;
    private Groups groups;

    KeptHistory(Cluster cluster) {
        this.cluster = cluster;
        groups = new Groups(cluster);
    }

    KeptLog logOf(int group) {
        return entries -> {
            BitSet known = new BitSet();
            for (int from = 0; from < entries.size(); from += AT_ONCE) {
                int first = from;
                List<KeptLog.Item> some = entries.subList(from, Math.min(entries.size(), from + AT_ONCE));
                BitSet.valueOf(ask(group, "accounts-for", some.stream().map(KeptLog.Item::word))).stream()
                        .forEach(place -> known.set(first + place));
            }
            return known;
        };
    }

    /** How their keys stand. It leaves out those that no group can answer for, such as the keys of a slot that is closed. */
    Map<Write, KeyStatus> keysOf(List<Write> writes) throws IOException {
        Map<Write, KeyStatus> found = new HashMap<>();
        Placement table = Placement.of(cluster.slotTable());
        for (int group : groups.numbers()) {
            // A group that has gone back may hold slots which the table gives to another.
            List<Write> wanted = writes.stream()
                    .filter(write ->
                            !found.containsKey(write) || table.shardOf(Names.subject(write.getOwner())) == group)
                    .toList();
            if (wanted.isEmpty() || !groups.has(group, "leader")) {
                continue;
            }
            InputStream answers = new ByteArrayInputStream(
                    ask(group, "queries", wanted.stream().map(write -> hex(lookUp(write)))));
            for (Write write : wanted) {
                Answer answer = Answer.parseDelimitedFrom(answers);
                // A group that has lost history says that in place of "open".
                if (answer.hasFindings() || answer.getRejection().getReason() == Rejection.Reason.HISTORY_LOST) {
                    found.put(write, answer.getFindings().getKey());
                }
            }
        }
        return found;
    }

    private static Query lookUp(Write write) {
        return Query.newBuilder()
                .setOwner(write.getOwner())
                .setLookUpKey(write.getKey().getText())
                .build();
    }

    private static String hex(Message message) {
        return HexFormat.of().formatHex(message.toByteArray());
    }

    private byte[] ask(int group, String command, Stream<String> questions) throws IOException {
        String[] words = Stream.concat(Stream.of(command), questions).toArray(String[]::new);
        return new Patience(Clock.SYSTEM, LockSupport::parkNanos).acrossElections(() -> {
            try {
                return groups.askLeader(group, words);
            } catch (LeaderFailure e) {
                groups = new Groups(cluster);
                throw e;
            }
        });
    }
}
