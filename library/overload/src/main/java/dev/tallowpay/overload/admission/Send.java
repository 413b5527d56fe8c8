package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Hint;

/** Permission to pass a {@link Job} on once. Call one of the methods that end it. */
public interface Send {
    /** Whether the budgets of the services below should count it as a retry. */
    boolean retry();

    /** Whether it is a retry that no first attempt has earned. It must travel as a probe, or those budgets would turn it back. */
    boolean outsideBudget();

    /** Whether it will wait here if it is refused, so that a service below should refuse it however late. */
    boolean waitsIfRefused();

    /** What to ask of the concurrency limit. */
    Claim room();

    /** It counts as in flight no longer, though it may be ended later or never. That suits a stream, or a caller who has left. */
    void release();

    /** Notes the least retry share on its path. Call it before the send is ended. */
    void allowed(double retryShare, boolean wholePath);

    /**
     * Ends it with an answer.
     *
     * @param landedAt a moment by which it had been sent to the last service on its way
     * @param replayed whether its key had been used before
     */
    void answered(long landedAt, boolean replayed);

    /** Counts a call to the same services beyond its first, which it has made or now makes. */
    void callsAgain();

    /**
     * It did nothing, because a service beside its path is away. True if it is too late to tell its caller so quickly: the job
     * is then sent again, or {@linkplain Job#timedOut times out}. If false, end it as {@link #postponed}.
     */
    boolean waitsInstead(long landedAt);

    /** Ends it with an answer that asks the caller to send it again, and says when. */
    Hint postponed(long landedAt);

    /** The same, if it only came before something that takes under a second when all is well. */
    Hint tooEarly(long landedAt);

    /** Ends it with an outcome that is unknown, and says when the caller may return. */
    Hint unknown();

    /** For one that was {@linkplain #answered answered}, and whose caller must be told that the outcome is unknown after all. */
    Hint unconfirmed();

    /**
     * It did nothing. The job will be sent again or {@linkplain Job#refuse refused}.
     *
     * @param sentOn whether it had left this server
     */
    void refused(Reason reason, boolean sentOn);
}
