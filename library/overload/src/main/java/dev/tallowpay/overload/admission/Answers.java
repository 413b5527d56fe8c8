package dev.tallowpay.overload.admission;

/** The sends of one class that await an answer, and how long ago the last one came. */
final class Answers {
    /** Fewer calls may all be slow by chance. */
    private static final int LEAST_UNANSWERED = 8;

    private final OverdueCalls overdue;
    private int inFlight;
    private boolean metClosedPath;
    private long answeredAt;
    private long answeredSentAt;

    /** The first send after the latest answer, or else that answer. Before the first answer, the server's start. */
    private long awaitedSince;

    private boolean answerCameLast;

    Answers(long now) {
        this.overdue = new OverdueCalls(now);
        this.answeredAt = now;
        this.answeredSentAt = now;
        this.awaitedSince = now;
    }

    int inFlight() {
        return inFlight;
    }

    OverdueCalls overdue() {
        return overdue;
    }

    /** Whether a stall may have begun: calls are out or were turned back, and answers have stopped, or are only to those from before a pause. */
    boolean unanswered(long now) {
        return (inFlight >= LEAST_UNANSWERED || metClosedPath)
                && (now - answeredAt > Lines.BRIEF_NANOS || now - answeredSentAt > SlidingWindow.NANOS);
    }

    /** The same, for so long that whoever waits would have been refused by now. So it is until a new server's first answer. */
    boolean longUnanswered(long now) {
        return inFlight >= LEAST_UNANSWERED && now - awaitedSince > Scheduler.QUICK_NANOS;
    }

    void metClosedPath() {
        metClosedPath = true;
    }

    void sent(long now) {
        inFlight++;
        awaitedSince = answerCameLast ? now : awaitedSince;
        answerCameLast = false;
    }

    void ended() {
        inFlight--;
    }

    /** See {@link OverdueCalls#landed}. */
    void answered(long readyAt, long sentAt, long landedAt, long now) {
        metClosedPath = false;
        answeredAt = now;
        awaitedSince = now;
        answerCameLast = true;
        answeredSentAt = sentAt - answeredSentAt > 0 ? sentAt : answeredSentAt;
        overdue.landed(readyAt, sentAt, landedAt);
        overdue.answered(now - readyAt);
    }
}
