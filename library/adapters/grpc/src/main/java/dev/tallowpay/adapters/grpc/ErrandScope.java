package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Request;
import dev.tallowpay.overload.service.Stay;
import dev.tallowpay.overload.threads.OwnThreads;
import io.grpc.Context;
import io.grpc.Deadline;
import java.util.Objects;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An errand in a gRPC context. It reaches as far as the call's deadline and cancellation do: work that a handler has
 * detached, with {@code Context.fork} or under {@code Context.ROOT}, is on no errand.
 */
final class ErrandScope implements Errand.Reach {
    private static final Context.Key<ErrandScope> KEY = Context.key("errand");

    static final ScheduledThreadPoolExecutor DEADLINES =
            new ScheduledThreadPoolExecutor(1, new OwnThreads("tallowpay-grpc-deadlines"));

    static {
        DEADLINES.setRemoveOnCancelPolicy(true);
    }

    private final Context call;
    private final boolean ownDeadline;
    private volatile Bounded latest;
    private volatile @Nullable Errand errand;

    /**
     * It opens before the errand begins, since interceptors and coroutines keep the context that a call starts in. A
     * deadline that came as {@code Deadline-Ms} becomes the context's, where a fork can shed it.
     */
    ErrandScope(Request request) {
        Context given = Context.current();
        ownDeadline = given.getDeadline() == null && request.budgetNanos() < Request.UNBOUNDED;
        call = ownDeadline
                ? given.withDeadlineAfter(
                        request.deadline().remainingNanos(System.nanoTime()), TimeUnit.NANOSECONDS, DEADLINES)
                : given;
        latest = new Bounded(given, call);
    }

    void begin(Stay.Admitted admitted) {
        admitted.confineErrand(this);
        errand = admitted.errand();
    }

    /** The context for the handler. It derives from the event's, since a queued call may have started in another's. */
    Context context() {
        Context given = Context.current();
        return (ownDeadline ? bound(given) : given).withValue(KEY, this);
    }

    /** Each new deadline sets a timer, so events that come in the same context share one. */
    private Context bound(Context given) {
        Bounded known = latest;
        if (!known.given().equals(given)) {
            known = new Bounded(given, given.withDeadline(Objects.requireNonNull(call.getDeadline()), DEADLINES));
            latest = known;
        }
        return known.withDeadline();
    }

    /** The errand of a call that is made now. */
    static @Nullable Errand current() {
        ErrandScope scope = KEY.get();
        if (scope != null && scope.errand != null && scope.reaches(Context.current())) {
            return scope.errand;
        }
        return Errand.current();
    }

    /**
     * A carried task or a callback begins in a context without the call's deadline. There a fork cannot be told from
     * any other new context, so each counts as one: to lose a deadline does less harm than to cut work off.
     */
    @Override
    public BooleanSupplier fromHere() {
        Context begun = Context.current();
        return () -> {
            Context now = Context.current();
            return now.equals(begun) || (reaches(now) && (equals(KEY.get(now)) || !equals(KEY.get(begun))));
        };
    }

    /** A fork keeps the values. It shows by outliving the call, or by being allowed to. */
    private boolean reaches(Context context) {
        Deadline ours = call.getDeadline();
        Deadline its = context.getDeadline();
        boolean bounded = ours == null || (its != null && !ours.isBefore(its));
        return bounded && (!call.isCancelled() || context.isCancelled());
    }

    private record Bounded(Context given, Context withDeadline) {}
}
