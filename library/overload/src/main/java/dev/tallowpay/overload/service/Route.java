package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Admission;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Gate;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One way out of a service: a {@link Gate}, and the marks that travel each way. It never retries. Thread-safe. */
public final class Route {
    private final String name;
    private final Clock clock;
    private final PeerLimit limit;
    private final Gate gate;
    private final Counts counts;

    /** The name appears in the messages of refusals. */
    public Route(String name, Clock clock) {
        this(name, clock, Meters.NONE);
    }

    /** The name also tags its metrics. */
    public Route(String name, Clock clock, Meters meters) {
        this.name = name;
        this.clock = clock;
        this.limit = new PeerLimit(clock);
        this.gate = Gate.ofUnknownSpeed(limit, clock, PeerLimit.STALL_EVIDENCE);
        this.counts = new Counts(meters, "client", name, gate);
    }

    /**
     * Asks to make a call, for an errand or, with null, of the service's own accord.
     *
     * @throws UnansweredException if it must not be made
     */
    public Trip leave(@Nullable Errand errand) throws UnansweredException {
        if (errand != null && errand.timeLeft().filter(Duration::isZero).isPresent()) {
            throw refusal(errand, Trouble.EXPIRED, "the deadline has passed");
        }
        Admission admission = errand == null
                ? gate.enter(Claim.ANONYMOUS, false)
                : gate.enter(Claim.ANONYMOUS, errand.probe(), errand.deadline());
        if (admission instanceof Gate.Permit permit) {
            counts.admitted(errand != null && errand.repeats());
            note(errand, false);
            if (errand != null && permit.probe()) {
                errand.becomeProbe();
            }
            return new Trip(errand, permit);
        }
        Trouble trouble = Trouble.of(admission);
        throw refusal(errand, trouble, trouble == Trouble.OVERLOADED ? "it is overloaded" : "it is stalled");
    }

    private UnansweredException refusal(@Nullable Errand errand, Trouble trouble, String why) {
        note(errand, true);
        counts.refused(trouble);
        return new UnansweredException(trouble, name + " was not called: " + why, null);
    }

    private static void note(@Nullable Errand errand, boolean lost) {
        if (errand != null) {
            errand.lostCall(lost);
        }
    }

    /** One call on the route. Report how it ends; only the first report counts. */
    public final class Trip {
        private final @Nullable Errand errand;
        private final Gate.Permit permit;
        private volatile boolean reported;

        private Trip(@Nullable Errand errand, Gate.Permit permit) {
            this.errand = errand;
            this.permit = permit;
        }

        /** Sets the {@link Fields} of the request. The deadline is left to the protocol. */
        public void mark(BiConsumer<String, String> fields) {
            if (errand != null) {
                fields.accept(Fields.ATTEMPT, errand.repeats() ? "2" : "1");
            }
            if (permit.probe() || (errand != null && errand.probe())) {
                fields.accept(Fields.PROBE, "1");
            }
        }

        /**
         * Dates the request, unless the application has. One with a key is left alone outside an errand, since the application may
         * be retrying it.
         */
        public void date(Function<String, @Nullable String> given, BiConsumer<String, String> fields) {
            boolean mayRepeat = errand == null && given.apply(Fields.IDEMPOTENCY_KEY) != null;
            if (!mayRepeat && given.apply(Fields.BEGAN_MS) == null) {
                fields.accept(Fields.BEGAN_MS, Long.toString(System.currentTimeMillis()));
            }
        }

        /**
         * The peer replied.
         *
         * @param trouble null if the reply is an answer
         * @param fields those of the reply
         */
        public void replied(@Nullable Trouble trouble, Function<String, @Nullable String> fields) {
            long queuedNanos = TimeUnit.MICROSECONDS.toNanos(Fields.number(fields.apply(Fields.QUEUED_US)));
            if (errand != null) {
                errand.report(queuedNanos, Fields.share(fields.apply(Fields.RETRY_SHARE)));
            }
            report(trouble != null);
            if (trouble == Trouble.OVERLOADED) {
                permit.shed();
            } else if (trouble != null) {
                permit.failed();
            } else {
                if (queuedNanos < 0) {
                    limit.unreported(clock.nanos());
                }
                permit.answered(queuedNanos);
            }
        }

        /** Call before {@link #replied} if the application gets the reply whatever it says: then no call was lost. */
        public void passingOn() {
            report(false);
        }

        /** The call is a stream, whose length says nothing of load: it gives its place in the limit back now. */
        public void leaveTheLimit() {
            report(false);
            permit.shed();
        }

        /**
         * The application is cancelling the call, unanswered. A framework does that at a timeout of its own, and
         * throws its own exception. If one of this kind now leaves the handler, it counts as {@link Trouble#EXPIRED}.
         */
        public void cancelling(Class<? extends Throwable> timeout) {
            if (errand != null) {
                errand.expectTimeout(timeout);
            }
        }

        /** The peer's answer never came whole. This counts after a reply too, though not against the peer's limit. */
        public void brokeOff() {
            note(errand, true);
        }

        /** The call timed out, was cancelled or lost its connection. */
        public void failed() {
            report(true);
            permit.failed();
        }

        private void report(boolean lost) {
            if (lost && !reported) {
                note(errand, true);
            }
            reported = true;
        }
    }
}
