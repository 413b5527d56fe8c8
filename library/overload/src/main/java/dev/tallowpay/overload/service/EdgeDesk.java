package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.IntentionSet;
import dev.tallowpay.overload.PathGroup;
import dev.tallowpay.overload.RecentHashes;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.RetryPath;
import dev.tallowpay.overload.SurgeHold;
import dev.tallowpay.overload.Visit;

/** Keeps the retry budget and the appointment book, as a Tallowpay gateway does. */
final class EdgeDesk implements Desk {
    private static final int REMEMBERED_KEYS = 1 << 16;

    private final Reception reception;
    private final RetryPath path;

    EdgeDesk(double share, Clock clock) {
        reception = new Reception(clock, new Keys(new RecentHashes(REMEMBERED_KEYS, clock)), new SurgeHold(clock));
        path = new RetryPath(clock, new PathGroup(clock, 1), share);
    }

    @Override
    public synchronized Visit recognise(Request request) {
        return reception.recognise(request, path);
    }

    @Override
    public synchronized Reception.Entry admit(Request request, Visit visit, long queuedNanos) {
        path.observeWait(queuedNanos);
        return reception.admit(request, visit, path);
    }

    @Override
    public synchronized void answered(Request request, Visit visit, double shareBelow) {
        path.learn(true, shareBelow);
        reception.answered(request, visit);
    }

    @Override
    public synchronized Hint unanswered(Request request, Visit visit, double shareBelow) {
        path.learn(false, shareBelow);
        return reception.seeOff(request, visit, path);
    }

    @Override
    public double share() {
        return path.share();
    }

    /** Requests without a key all have the intention 0, and must not be taken for each other. */
    private record Keys(RecentHashes hashes) implements IntentionSet {
        @Override
        public boolean contains(long intention) {
            return intention != 0 && hashes.contains(intention);
        }

        @Override
        public void add(long intention) {
            hashes.add(intention);
        }

        @Override
        public void remove(long intention) {
            hashes.remove(intention);
        }
    }
}
