package dev.tallowpay.domain;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.RevocationList;
import dev.tallowpay.store.api.v4.Token;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway knows of revoked tokens. What it calls revoked is so for good. That a token is good it can say only while it is
 * fresh. Any thread may ask; only its {@link RevocationFollower} tells it.
 */
public final class RevocationCopy {
    /** A revocation takes hold within this. */
    public static final Duration FRESH = Duration.ofSeconds(2);

    /** The note that a token has ended for its date must have come before that date looks right. */
    private static final long SOONER_AHEAD_MS = 5_000;

    private static final Slots ALL = Slots.of(IntStream.range(0, Placement.SLOTS));

    /** A request that waits. */
    public final class Watch {
        final String subject;
        final long issuedAtS;
        final BooleanSupplier withdrawn;
        private final Runnable onRevoked;

        /** Its slot's list when its shard last found it good. */
        @Nullable
        RevocationList seen;

        boolean asking;

        private Watch(String subject, long issuedAtS, BooleanSupplier withdrawn, Runnable onRevoked) {
            this.subject = subject;
            this.issuedAtS = issuedAtS;
            this.withdrawn = withdrawn;
            this.onRevoked = onRevoked;
        }

        public void end() {
            watches.remove(this);
        }

        void revoke() {
            if (watches.remove(this)) {
                onRevoked.run();
            }
        }
    }

    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
    private final AtomicReferenceArray<RevocationList> lists = new AtomicReferenceArray<>(Placement.SLOTS);

    /** For each slot that is known, an instant by which its shard had no revocation that is missing here. */
    private final AtomicLongArray wholeAt = new AtomicLongArray(Placement.SLOTS);

    private final ShardClocks clocks;

    /** An operator's revocation is answered only once every shard has it. So any one can speak for all operators. */
    private volatile RevocationList operators = RevocationList.getDefaultInstance();

    private volatile long operatorsWholeAt;

    private volatile Slots unknown = Slots.NONE;
    private volatile boolean storeChecks;
    private volatile boolean heard;

    /** No list has a later time. */
    private volatile long latestS;

    public RevocationCopy() {
        this(System::currentTimeMillis);
    }

    /** With this machine's wall clock, in Unix milliseconds. */
    public RevocationCopy(LongSupplier wallClock) {
        clocks = new ShardClocks(wallClock);
    }

    /** False until a gateway that has just started has had all that the subject's shard has. */
    public boolean knows(String subject) {
        Slots lacking = unknown;
        return lacking.isEmpty() || !lacking.contains(Placement.slotOf(subject));
    }

    /** Whether the store checks the token of each write, and can be asked about any other. Until then this copy must do. */
    public boolean storeChecks() {
        return storeChecks;
    }

    /** Whether the gateway can vouch for nobody, and has no sign that a shard could. It then serves nobody. */
    public boolean isDeaf() {
        return unknown.size() == Placement.SLOTS && !(storeChecks && heard);
    }

    /** A token that does not say when it was issued has the time 0. */
    public boolean isRevoked(String subject, long issuedAtS) {
        if (issuedAtS >= latestS) {
            return false;
        }
        if (Party.of(subject) == Party.OPERATOR
                && issuedAtS < RevocationLists.latestS(operators)
                && issuedAtS
                        < RevocationLists.revokedBeforeS(
                                operators, RevocationLists.NONE_SPILLED, Party.OPERATOR.id(subject))) {
            return true;
        }
        RevocationList list = lists.get(Placement.slotOf(subject));
        return list != null
                && issuedAtS < RevocationLists.latestS(list)
                && standing(list, subject, issuedAtS) == Token.Standing.REVOKED;
    }

    /** Whether a token that {@link #isRevoked} has passed was good no longer ago than that. If not, only its shard can say. */
    public boolean vouchesFor(String subject, long issuedAtS, Duration atMostAgo, long now) {
        if (!storeChecks) {
            return true;
        }
        int slot = Placement.slotOf(subject);
        if (clocks.mayHaveMissedTime(now)
                || !(isFresh(slot, atMostAgo, now) || isOperatorUnlisted(subject, issuedAtS, atMostAgo, now))) {
            return false;
        }
        RevocationList list = lists.get(slot);
        if (list == null) {
            return true;
        }
        if (RevocationLists.isAhead(issuedAtS, clocks.millis(slot, now) - SOONER_AHEAD_MS)) {
            return list.getSpilledBeforeS() == 0 && standing(list, subject, issuedAtS) == Token.Standing.GOOD;
        }
        return issuedAtS >= list.getSpilledBeforeS();
    }

    private boolean isOperatorUnlisted(String subject, long issuedAtS, Duration atMostAgo, long now) {
        return Party.of(subject) == Party.OPERATOR
                && knows(subject)
                && now - operatorsWholeAt <= atMostAgo.toNanos()
                && issuedAtS >= operators.getSpilledBeforeS();
    }

    /** A wait that is to be ended, on the node's loop, if its token is revoked or withdrawn meanwhile. */
    public Watch watch(String subject, long issuedAtS, BooleanSupplier withdrawn, Runnable onRevoked) {
        var watch = new Watch(subject, issuedAtS, withdrawn, onRevoked);
        watches.add(watch);
        return watch;
    }

    public ShardClocks clocks() {
        return clocks;
    }

    /** It is another object after each change. */
    @Nullable
    RevocationList listOf(String subject) {
        return lists.get(Placement.slotOf(subject));
    }

    Iterable<Watch> watches() {
        return watches;
    }

    boolean isFresh(int slot, Duration atMostAgo, long now) {
        return !unknown.contains(slot) && now - wholeAt.get(slot) <= atMostAgo.toNanos();
    }

    boolean isWhole() {
        return unknown.isEmpty();
    }

    void noteHeard() {
        heard = true;
    }

    void doubtAll() {
        unknown = ALL;
    }

    /** Pricing nodes of earlier releases did not say how old their word was. */
    void relyOnTheStore(long now) {
        IntStream.range(0, Placement.SLOTS).forEach(slot -> wholeAt.set(slot, now - FRESH.toNanos()));
        operatorsWholeAt = now - FRESH.toNanos();
        storeChecks = true;
    }

    void confirm(Slots slots, long asOf) {
        slots.stream().forEach(slot -> wholeAt.set(slot, asOf));
        if (!slots.isEmpty() && asOf - operatorsWholeAt > 0) {
            operatorsWholeAt = asOf;
        }
        if (!isWhole()) {
            unknown = unknown.minus(slots);
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    void add(Map<Integer, RevocationList> bySlot) {
        bySlot.forEach((slot, list) -> {
            RevocationList known = lists.get(slot);
            lists.set(slot, known == null ? list : RevocationLists.merge(known, list, RevocationLists.MOST_SUBJECTS));
            latestS = Math.max(latestS, RevocationLists.latestS(list));
        });
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    void addOperators(RevocationList listed) {
        if (!listed.equals(operators)) {
            operators = RevocationLists.merge(operators, listed, RevocationLists.MOST_OPERATORS);
            latestS = Math.max(latestS, RevocationLists.latestS(listed));
        }
    }

    private static Token.Standing standing(RevocationList list, String subject, long issuedAtS) {
        return RevocationLists.standing(list, RevocationLists.NONE_SPILLED, subject, issuedAtS);
    }
}
