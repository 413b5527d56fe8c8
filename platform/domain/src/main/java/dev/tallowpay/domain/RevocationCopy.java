package dev.tallowpay.domain;

import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.RevocationList;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** What a gateway knows of revoked tokens. Any thread may ask; only its {@link RevocationFollower} tells it. */
public final class RevocationCopy {
    private static final Slots ALL = Slots.of(IntStream.range(0, Placement.SLOTS));

    /** A request that waits, and is to be ended on the node's loop if its token is revoked meanwhile. */
    public final class Watch {
        private final String subject;
        private final long issuedAtS;
        private final Runnable onRevoked;

        private Watch(String subject, long issuedAtS, Runnable onRevoked) {
            this.subject = subject;
            this.issuedAtS = issuedAtS;
            this.onRevoked = onRevoked;
        }

        public void end() {
            watches.remove(this);
        }
    }

    private final AtomicReferenceArray<RevocationList> lists = new AtomicReferenceArray<>(Placement.SLOTS);
    private final Set<Watch> watches = ConcurrentHashMap.newKeySet();

    private volatile Slots unknown = Slots.NONE;

    /** No list has a later time. */
    private volatile long latestS;

    /** False until a gateway that has just started has heard from the subject's shard. */
    public boolean knows(String subject) {
        Slots lacking = unknown;
        return lacking.isEmpty() || !lacking.contains(Placement.slotOf(subject));
    }

    /** A token that does not say when it was issued has the time 0. */
    public boolean isRevoked(String subject, long issuedAtS) {
        if (issuedAtS >= latestS) {
            return false;
        }
        RevocationList list = lists.get(Placement.slotOf(subject));
        return list != null
                && issuedAtS < RevocationLists.latestS(list)
                && issuedAtS < RevocationLists.revokedBeforeS(list, subject);
    }

    public Watch watch(String subject, long issuedAtS, Runnable onRevoked) {
        var watch = new Watch(subject, issuedAtS, onRevoked);
        watches.add(watch);
        return watch;
    }

    boolean isWhole() {
        return unknown.isEmpty();
    }

    void doubtAll() {
        unknown = ALL;
    }

    void confirm(Slots slots) {
        if (!isWhole()) {
            unknown = unknown.minus(slots);
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    void add(Map<Integer, RevocationList> bySlot) {
        bySlot.forEach((slot, list) -> {
            RevocationList known = lists.get(slot);
            lists.set(slot, known == null ? list : RevocationLists.merge(known, list));
            latestS = Math.max(latestS, RevocationLists.latestS(list));
        });
    }

    void endRevokedWaits() {
        for (Watch watch : watches) {
            if (isRevoked(watch.subject, watch.issuedAtS)) {
                watch.end();
                watch.onRevoked.run();
            }
        }
    }
}
