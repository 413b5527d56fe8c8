package dev.tallowpay.overload;

import dev.tallowpay.overload.AppointmentBook.Precision;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * One kind of request at one server: its pacer and its books, at the retry share that every service on its path allows.
 * Not thread-safe.
 */
public final class TrafficClass {
    /** An edge with fewer first attempts a second than this, at all its servers together, is no danger to anybody. */
    private static final double QUIET_EDGE_RATE = 10;

    private static final long DESERTED_NANOS = Duration.ofMillis(500).toNanos();

    private static final long ABANDONED_NANOS = Duration.ofMinutes(1).toNanos();

    /** With fewer first attempts missing, a gap may be chance. */
    private static final double DESERTED_MISSING = 8;

    /** With fewer first attempts a second, the overdrafts of many servers add up to more than the bound has room for. */
    private static final double SPARSE_RATE = 100;

    /** For each first attempt. It fits between a full book and the bound, however many servers there are. */
    private static final double SHARE_BESIDE_BOOKS = 0.02;

    /** That share is earned only for this long after it was last asked for, so none is saved up. */
    private static final long ASKING_NANOS = Duration.ofMillis(100).toNanos();

    /** If nobody has come for a slot for this long, the callers in the books do not retry. */
    private static final long RETURNING_NANOS = Duration.ofSeconds(15).toNanos();

    /** In answers, so that a stall does not make it forget. */
    private static final double COPY_MEMORY = 1024;

    private final Clock clock;
    private final double ownShare;
    private final RateMeter firstAttempts;

    // Callers who state their patience, as ours do, and the others each get the slots that their own kind has earned.
    private final ReturnAccount stating;
    private final ReturnAccount others;

    private final Polls polls;
    private int servers;
    private Pacer pacer;
    private volatile double share;
    private double copyShare;
    private double besideBooks;
    private long askedBesideBooksAt;
    private long slotKeptAt;

    /**
     * @param shards how many paths its calls take that can fail apart
     * @param servers how many servers divide the traffic
     * @param ownShare the most retries per first attempt
     */
    public TrafficClass(Clock clock, int shards, int servers, double ownShare) {
        this.clock = clock;
        this.servers = servers;
        this.ownShare = ownShare;
        this.share = ownShare;
        this.pacer = new Pacer(clock, servers);
        this.firstAttempts = new RateMeter(clock.nanos());
        this.askedBesideBooksAt = clock.nanos() - ASKING_NANOS;
        this.slotKeptAt = clock.nanos() - RETURNING_NANOS;
        this.polls = new Polls(clock.nanos());
        this.stating = new ReturnAccount(clock, shards);
        this.others = new ReturnAccount(clock, shards);
    }

    /** Follows a change of the cluster. Shards are only ever added. */
    public void resize(int shards, int newServers) {
        stating.growTo(shards);
        others.growTo(shards);
        if (newServers != servers) {
            servers = newServers;
            pacer = new Pacer(clock, newServers);
        }
    }

    ReturnAccount account(Arrival attempt) {
        return attempt.patienceNanos() > 0 ? stating : others;
    }

    Polls polls() {
        return polls;
    }

    void unmarkedReadArrived() {
        polls.arrived(clock.nanos(), servers);
    }

    public Pacer pacer() {
        return pacer;
    }

    void fund(double part, long waitedNanos, int inFlight) {
        firstAttempts.record(clock.nanos());
        pacer.earn(part * shareLeftByCopies(), waitedNanos, inFlight);
        boolean asked = clock.nanos() - askedBesideBooksAt < ASKING_NANOS;
        besideBooks = asked ? Math.min(1, besideBooks + part * SHARE_BESIDE_BOOKS) : 0;
    }

    OptionalLong book(Arrival attempt, Visit visit, double part, long patienceNanos) {
        Precision precision = attempt.patienceNanos() > 0
                ? Precision.MILLISECONDS
                : visit == Visit.BOOKED ? Precision.SECONDS_AGAIN : Precision.SECONDS;
        return account(attempt)
                .book(
                        attempt.intention(),
                        attempt.shard(),
                        part * shareLeftByCopies(),
                        quiet(),
                        patienceNanos,
                        precision);
    }

    /** Notes whether the answer to what passed as a first attempt showed its key to have been used before. */
    public void observeAnswer(boolean copy) {
        copyShare += ((copy ? 1 : 0) - copyShare) / COPY_MEMORY;
    }

    /**
     * A key that is sent twice passes for two first attempts, so the copy has taken a retry's place and earned none. A
     * caller who reconciles in bulk must not take all.
     */
    private double shareLeftByCopies() {
        return Math.max(share / 2, share - copyShare * (1 + share));
    }

    /** Only an answer has been down the whole path; a refusal can but lower what is known. */
    public void learn(boolean answered, double reportedShare) {
        double allowed = Math.min(answered ? ownShare : share, reportedShare);
        if (allowed != share) {
            share = allowed;
        }
    }

    /**
     * The spare can be spent once. A busy server sees whether its slots are taken up, and gives away those that are not.
     * One with little traffic cannot tell that from chance, and keeps the spare for them.
     */
    boolean spareIsPromised() {
        return bookedAheadNanos() > 0 && sparse();
    }

    /** Gives a little of the spare to those who keep asking, even if it {@linkplain #spareIsPromised is promised}. */
    boolean releasesBesideBooks() {
        askedBesideBooksAt = clock.nanos();
        if (besideBooks < 1 || !pacer.releasesSpare()) {
            return false;
        }
        besideBooks = 0;
        return true;
    }

    /** Whether the traffic is so thinly spread that only the books keep the bound, and not the pacers. */
    boolean sparse() {
        return servers > 1 && usualPerSecond() < SPARSE_RATE;
    }

    /** Whether first attempts have stopped, and with them the pacer's income. */
    public boolean deserted() {
        long gap = firstAttempts.nanosSinceLast(clock.nanos());
        return gap > DESERTED_NANOS && (quiet() || usualPerSecond() * gap / 1e9 > DESERTED_MISSING);
    }

    /** Whether first attempts stopped so long ago that there is no traffic left for retries to amplify. */
    boolean abandoned() {
        return firstAttempts.nanosSinceLast(clock.nanos()) > ABANDONED_NANOS;
    }

    /** One server of many sees too little in two seconds, so there the usual rate must be low as well. */
    private boolean quiet() {
        double usual = servers == 1 ? 0 : usualPerSecond();
        return servers * Math.max(usual, firstAttempts.perSecond(clock.nanos())) < QUIET_EDGE_RATE;
    }

    /** The rate of first attempts when nothing is wrong. */
    public double usualPerSecond() {
        return stating.usualPerSecond() + others.usualPerSecond();
    }

    /** How far ahead the fullest book has slots. */
    public long bookedAheadNanos() {
        return Math.max(stating.backlogNanos(), others.backlogNanos());
    }

    void slotKept() {
        slotKeptAt = clock.nanos();
    }

    /** At most so many callers hold a slot and are likely to come for it. */
    public int expectedReturns() {
        boolean returning = clock.nanos() - slotKeptAt < RETURNING_NANOS;
        return returning ? (int) Math.ceil(share * usualPerSecond() * bookedAheadNanos() / 1e9) : 0;
    }

    public double share() {
        return share;
    }
}
