package dev.tallowpay.overload.service;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.overload.admission.AdmissionController;
import dev.tallowpay.overload.admission.AdmissionSettings;
import dev.tallowpay.overload.admission.Job;
import dev.tallowpay.overload.admission.Reason;
import dev.tallowpay.overload.admission.Send;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Runs a gateway's {@link AdmissionController} for calls that cannot wait. It has no timer: each call runs the ticks that are due. */
final class EdgeDesk implements Desk {
    private static final int REMEMBERED_KEYS = 1 << 16;
    private static final long TICK_NANOS = AdmissionController.TICK.toNanos();

    /** Further ticks without a call would change nothing. */
    static final long LONGEST_LULL_NANOS = Duration.ofMinutes(2).toNanos();

    private final Clock clock;
    private final AdmissionController controller;

    /** The controller's time. */
    private long now;

    private long tickedAt;
    private volatile double share;

    EdgeDesk(double share, Clock clock) {
        this.clock = clock;
        this.share = share;
        this.now = clock.nanos();
        this.tickedAt = now;
        this.controller = new AdmissionController(
                new AdmissionSettings(1, 0, share, 0, AdmissionSettings.CatchUp.PACED),
                new RefusedKeys(REMEMBERED_KEYS, () -> now),
                new TicketOffice(() -> now),
                () -> now,
                new SplittableRandom(now));
        controller.tick();
    }

    @Override
    public synchronized Decision admit(Request request) {
        catchUp(request);
        var call = new Call(request);
        controller.submit(call);
        return call.hint == null ? call : new OverBudget(call.hint);
    }

    @Override
    public synchronized Hint turnAway(Request request, Reason reason) {
        catchUp(request);
        return controller.turnAway(request, reason).hint();
    }

    @Override
    public double share() {
        return share;
    }

    /** The retries of callers without keys count as new in any case. So their lull is a rest, unless this process stood still. */
    private void catchUp(Request request) {
        long real = clock.nanos();
        if (real - tickedAt >= TICK_NANOS) {
            boolean rested = !request.keyed() && !clock.mayHavePausedSince(now);
            tickedAt = real - Math.min(real - tickedAt, LONGEST_LULL_NANOS);
            while (real - tickedAt >= TICK_NANOS) {
                tickedAt += TICK_NANOS;
                now = tickedAt;
                if (rested) {
                    controller.linkAlive(now);
                }
                controller.tick();
            }
        }
        now = real;
    }

    /** It is sent or refused as it is submitted. */
    private final class Call implements Job, Pass {
        private final Request request;
        private @Nullable Send send;
        private @Nullable Hint hint;

        Call(Request request) {
            this.request = request;
        }

        @Override
        public Arrival arrival() {
            return request;
        }

        @Override
        public Claim claim() {
            return request.claim();
        }

        @Override
        public boolean canWait() {
            return false;
        }

        @Override
        public int bytes() {
            return 0;
        }

        @Override
        public boolean cancelled() {
            return false;
        }

        @Override
        public void send(Send permission) {
            send = permission;
        }

        @Override
        public void refuse(Reason reason, Hint when) {
            hint = when;
        }

        @Override
        public boolean retry() {
            return requireNonNull(send).retry();
        }

        @Override
        public boolean probe() {
            return requireNonNull(send).outsideBudget();
        }

        @Override
        public Hint refused(Reason reason) {
            synchronized (EdgeDesk.this) {
                requireNonNull(send).refused(reason, false);
                return requireNonNull(hint);
            }
        }

        @Override
        public void release() {
            synchronized (EdgeDesk.this) {
                requireNonNull(send).release();
            }
        }

        @Override
        public void answered(double shareBelow) {
            synchronized (EdgeDesk.this) {
                ended(shareBelow, true).answered(now, false);
            }
        }

        @Override
        public Hint unanswered(double shareBelow) {
            synchronized (EdgeDesk.this) {
                return ended(shareBelow, false).unknown();
            }
        }

        private Send ended(double shareBelow, boolean wholePath) {
            catchUp(request);
            Send sent = requireNonNull(send);
            sent.allowed(shareBelow, wholePath);
            share = controller.retryShare(0);
            return sent;
        }
    }
}
