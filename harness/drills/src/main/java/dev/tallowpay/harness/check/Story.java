package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.LoadLog.StreamInfo;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.rpc.Tier;
import org.jspecify.annotations.Nullable;

/** One recorded request, in the API's terms and on the checker's timeline. */
final class Story {
    /** Between the gateway that dates an offer and the store that ends it. */
    private static final long CLOCKS_DIFFER_US = 500_000;

    final Request request;
    final Kind kind;
    final StreamInfo stream;
    final long plannedUs;

    /** The first definite answer; null if none came. */
    final @Nullable Attempt answer;

    /** What the attempts amount to. */
    final Said fate;

    Story(Request request, LoadLog log) {
        this.request = request;
        kind = Kind.of(request.getKind());
        stream = log.streams().get(request.getStream());
        plannedUs = request.getPlannedUs() - log.startUs();
        Attempt first = null;
        boolean doubted = false;
        for (Attempt attempt : request.getAttemptsList()) {
            if (first == null && definite(attempt) && !attempt.getAltered()) {
                first = attempt;
            }
            doubted |= inDoubt(attempt);
        }
        answer = first;
        if (first != null) {
            fate = first.getStatus() / 100 == 2 ? Said.APPLIED : Said.NOT_APPLIED;
        } else {
            fate = doubted ? Said.UNKNOWN : Said.REFUSED;
        }
    }

    /** Whether it is a checkout of a limited product, which also calls the merchant's shard. */
    boolean reserves() {
        return Sale.bought(request.getKind(), request.getAmount());
    }

    /** The calls that it makes to a tier on its path when nothing is wrong. */
    int callsTo(Tier tier) {
        if (tier != Tier.STORE) {
            return 1;
        }
        // A funding reads the order, and then writes to the operator's shard and the merchant's.
        return kind == Kind.FUND ? 3 : reserves() ? 2 : 1;
    }

    /** Whether its offer may have expired by the time of this answer. */
    boolean mayHaveExpired(Attempt attempt) {
        long lateByUs = readUs(attempt) - plannedUs + request.getPlannedUs() - request.getGoodUntilUs();
        return request.getGoodUntilUs() != 0 && lateByUs > -CLOCKS_DIFFER_US;
    }

    static boolean definite(Attempt attempt) {
        return attempt.getStatus() / 100 == 2 || attempt.getOutcome() == Said.NOT_APPLIED || findsNoProduct(attempt);
    }

    /** Of a read. A write that is told so has been refused. */
    static boolean findsNoProduct(Attempt attempt) {
        return attempt.getStatus() == 404
                && attempt.getOutcome() == Said.NOTHING
                && attempt.getProblem().equals("unknown_product");
    }

    static boolean saysComeBack(Attempt attempt) {
        return attempt.getStatus() == 429 || attempt.getStatus() == 503 || attempt.getStatus() == 504;
    }

    /** Whether this attempt of a write may have taken effect without saying so. */
    boolean inDoubt(Attempt attempt) {
        return kind.write() && !definite(attempt) && attempt.getOutcome() != Said.REFUSED;
    }

    /** Turned away, as opposed to caught in flight. A read's answer has no outcome, so its status tells. */
    boolean refusal(Attempt attempt) {
        return saysComeBack(attempt)
                && (kind.write() ? attempt.getOutcome() == Said.REFUSED : attempt.getStatus() != 504);
    }

    boolean timeout(Attempt attempt) {
        return attempt.getStatus() == 0 || (saysComeBack(attempt) && !refusal(attempt));
    }

    /** The first definite answer that came within its attempt's deadline. */
    @Nullable
    Attempt firstInTime() {
        for (Attempt attempt : request.getAttemptsList()) {
            if (definite(attempt) && !attempt.getAltered() && attempt.getTookUs() <= attempt.getBudgetMs() * 1_000L) {
                return attempt;
            }
        }
        return null;
    }

    long patienceUs() {
        return request.getPatienceMs() * 1_000L;
    }

    /** From the first attempt's planned start until the caller had an answer. */
    long tookUs(Attempt attempt) {
        return endedUs(attempt) - plannedUs;
    }

    /** The first attempt, or a duplicate that set out with it. */
    boolean isFirstTry(Attempt attempt) {
        return attempt.getNumber() == 1 || attempt.getPlannedUs() == 0;
    }

    /** When the generator issued the request, which is when it counts as organic. */
    long issuedUs() {
        return plannedUs + request.getLagUs();
    }

    long leftUs(Attempt attempt) {
        return plannedUs + attempt.getPlannedUs() + attempt.getWaitUs();
    }

    /** When the answer came off the wire. Times are cut to microseconds in four places, hence the slack. */
    long readUs(Attempt attempt) {
        return leftUs(attempt) + attempt.getTookUs() + 4;
    }

    /** When the caller had the answer. */
    long endedUs(Attempt attempt) {
        return leftUs(attempt) + attempt.getTookUs() + attempt.getLinkUs();
    }

    static long latencyUs(Attempt attempt) {
        return attempt.getWaitUs() + attempt.getTookUs() + attempt.getLinkUs();
    }

    long plannedUs(Attempt attempt) {
        return plannedUs + attempt.getPlannedUs();
    }

    /** Whether an attempt is the client's retry at a time that the refusal before it had booked. */
    boolean keepsAppointment(Attempt retry) {
        return request.getAttemptsList().stream()
                .anyMatch(before -> before.getNumber() == retry.getNumber() - 1 && before.getBooked());
    }
}
