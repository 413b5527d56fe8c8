package dev.tallowpay.overload;

/**
 * The accounts of some traffic. Callers who state their patience, as ours do, and the others each get the slots that their
 * own kind has earned. Not thread-safe.
 */
record Returns(ReturnAccount stating, ReturnAccount others) {
    Returns(Clock clock) {
        this(new ReturnAccount(clock), new ReturnAccount(clock));
    }

    ReturnAccount of(Arrival attempt) {
        return attempt.patienceNanos() > 0 ? stating : others;
    }

    double usualPerSecond() {
        return stating.usualPerSecond() + others.usualPerSecond();
    }

    long backlogNanos() {
        return Math.max(stating.backlogNanos(), others.backlogNanos());
    }
}
