package dev.tallowpay.store.digest;

import dev.tallowpay.store.digest.wire.Digest;
import dev.tallowpay.store.digest.wire.StateReport;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * What one replica concludes about its own state from the voters' digests. Nobody judges another, so the leader is no
 * special case.
 *
 * @param outvoted a digest of its own against which a majority agrees. It must give up its state
 * @param disputed one that another voter contradicts, and that no majority decides
 * @param opposed whether any other voter contradicts it
 * @param upheld those that a majority shares
 * @param confirmedIndex of the latest scan, if every other voter found the same; else 0
 */
public record Verdict(
        Optional<Digest> outvoted,
        Optional<Digest> disputed,
        boolean opposed,
        List<Digest> upheld,
        long confirmedIndex) {
    /**
     * Judges by the digests that two replicas have both taken.
     *
     * @param reports those that are recent, by replica, with its own
     * @param voters only they count, since a learner's state is a copy of one of theirs
     */
    public static Verdict of(int self, Map<Integer, StateReport> reports, Collection<Integer> voters) {
        StateReport own = reports.getOrDefault(self, StateReport.getDefaultInstance());
        List<StateReport> others = reports.entrySet().stream()
                .filter(report -> report.getKey() != self && voters.contains(report.getKey()))
                .map(Map.Entry::getValue)
                .filter(report -> report.getScheme() == own.getScheme())
                .toList();
        int majority = Math.max(2, voters.size() / 2 + 1);
        int ownVote = voters.contains(self) ? 1 : 0;
        // Each report is compared with its own once: this runs on the loop, with dozens of digests.
        List<StateReport> allies =
                others.stream().filter(other -> !contradicts(own, other)).toList();
        List<StateReport> opponents =
                others.stream().filter(other -> !allies.contains(other)).toList();
        List<Digest> contradicted = own.getDigestsList().stream()
                .filter(digest -> opponents.stream().anyMatch(other -> contradicts(other, digest)))
                .toList();
        List<Digest> scanned = own.getDigestsList().stream()
                .filter(digest -> digest.getPart() != Digest.Part.EFFECTS)
                .toList();
        boolean confirmed = !scanned.isEmpty()
                && others.size() + ownVote == voters.size()
                && others.stream().allMatch(other -> other.getDigestsList().containsAll(scanned));
        List<Digest> upheld = own.getDigestsList().stream()
                .filter(digest -> contradicted.contains(digest)
                        ? holders(digest, originals(allies)).size() + (own.getCopied() ? 0 : ownVote) >= majority
                        : holders(digest, allies).size() + ownVote >= majority)
                .toList();
        return new Verdict(
                contradicted.stream()
                        .filter(digest -> unitedAgainst(digest, originals(others)) >= majority)
                        .findFirst(),
                contradicted.stream().filter(digest -> !upheld.contains(digest)).findFirst(),
                !opponents.isEmpty(),
                upheld,
                confirmed ? scanned.getFirst().getIndex() : 0);
    }

    /** Such as "balances at entry 7". */
    public static String describe(Digest digest) {
        return digest.getPart().name().toLowerCase(Locale.ROOT) + " at entry " + digest.getIndex();
    }

    /**
     * They must agree in all else too. Otherwise each of three could be outvoted on another part, and none would be left
     * to copy from.
     */
    private static long unitedAgainst(Digest own, List<StateReport> others) {
        return others.stream()
                .flatMap(other -> other.getDigestsList().stream())
                .filter(digest -> contradicts(digest, own))
                .map(digest -> holders(digest, others))
                .mapToLong(side -> side.stream()
                        .filter(one -> side.stream().noneMatch(other -> contradicts(one, other)))
                        .count())
                .max()
                .orElse(0);
    }

    /** Where replicas differ, a copy does not count: a wrong state and its copy would outvote the right one. */
    private static List<StateReport> originals(List<StateReport> reports) {
        return reports.stream().filter(report -> !report.getCopied()).toList();
    }

    private static List<StateReport> holders(Digest digest, List<StateReport> reports) {
        return reports.stream()
                .filter(report -> report.getDigestsList().contains(digest))
                .toList();
    }

    private static boolean contradicts(StateReport one, StateReport other) {
        return other.getDigestsList().stream().anyMatch(digest -> contradicts(one, digest));
    }

    private static boolean contradicts(StateReport report, Digest digest) {
        return report.getDigestsList().stream().anyMatch(its -> contradicts(its, digest));
    }

    private static boolean contradicts(Digest one, Digest other) {
        return one.getIndex() == other.getIndex()
                && one.getTerm() == other.getTerm()
                && one.getPartValue() == other.getPartValue()
                && one.getValue() != other.getValue();
    }
}
