package dev.tallowpay.store.trust;

import dev.tallowpay.raft.EntryId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds a run to what docs/store.md promises of lost history. It knows every history, and nothing of how replicas decide. */
final class Judge {
    private static final String ACCEPTANCE = "acceptance ";

    private final Map<String, Write> byName = new HashMap<>();
    private final Map<Integer, Write> byChecksum = new HashMap<>();

    /** The ends of the histories that no acceptance has given up. */
    private final List<Write> ends = new ArrayList<>();

    /** No payment may be acknowledged in a history without this. */
    private Write kept = Write.NONE;

    /** Witnesses that may be late have these. A group that serves once all are back must have them too. */
    private List<Write> remembered = List.of();

    private int commands;
    private int acknowledged;
    private int acceptances;

    static void require(boolean promise, String otherwise) {
        if (!promise) {
            throw new AssertionError(otherwise);
        }
    }

    String nextPayment() {
        return "payment " + ++commands;
    }

    String nextAcceptance() {
        return ACCEPTANCE + ++commands;
    }

    int acknowledged() {
        return acknowledged;
    }

    int acceptances() {
        return acceptances;
    }

    int applied() {
        return byName.size();
    }

    Write writeOf(EntryId entry) {
        return byChecksum.getOrDefault(entry.checksum(), Write.NONE);
    }

    Write applied(String command, int checksum, Write before) {
        Write known = byName.get(command);
        if (known != null) {
            return known;
        }
        Write write = new Write(command, before);
        byName.put(command, write);
        byChecksum.put(checksum, write);
        if (command.startsWith(ACCEPTANCE)) {
            acceptances++;
            ends.clear();
            remembered = List.of();
        }
        ends.remove(before);
        ends.add(write);
        return write;
    }

    void acknowledged(Write payment) {
        acknowledged++;
        require(payment.has(kept) || kept.has(payment), payment + " was acknowledged in a history without " + kept);
        kept = kept.laterOf(payment);
    }

    void reportsLoss(Write last) {
        require(
                ends.stream().anyMatch(end -> !last.has(end)),
                "a loss was reported after " + last + ", but nothing is missing");
    }

    void accepting(Write last) {
        kept = kept.sharedWith(last);
    }

    /**
     * More has gone back than Raft makes up for.
     *
     * @param awaited the last writes of the witnesses that the group must hear before it serves
     * @param others those of all that remain
     */
    void wentBack(List<Write> awaited, List<Write> others) {
        kept = awaited.stream().map(kept::sharedWith).reduce(Write.NONE, Write::laterOf);
        remembered = others.stream()
                .filter(write -> ends.stream().anyMatch(end -> end.has(write)))
                .toList();
    }

    void servesInTheEnd(Write last) {
        remembered.forEach(write -> require(last.has(write), "the loss of " + write + " was never noticed"));
    }
}
