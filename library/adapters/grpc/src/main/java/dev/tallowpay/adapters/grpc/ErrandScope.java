package dev.tallowpay.adapters.grpc;

import dev.tallowpay.overload.service.Errand;
import dev.tallowpay.overload.service.Request;
import io.grpc.Context;
import io.grpc.Deadline;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An errand in a gRPC context. It reaches as far as the call's deadline and cancellation do: work that a handler has
 * detached, with {@code Context.fork} or under {@code Context.ROOT}, is on no errand.
 */
final class ErrandScope {
    private static final Context.Key<ErrandScope> KEY = Context.key("errand");

    /** The errand that this thread has from its gRPC context, and so loses with it. */
    private static final ThreadLocal<@Nullable Errand> FROM_CONTEXT = new ThreadLocal<>();

    private static final ScheduledThreadPoolExecutor DEADLINES = new ScheduledThreadPoolExecutor(1, task -> {
        Thread thread = new Thread(task, "tallowpay-grpc-deadlines");
        thread.setDaemon(true);
        return thread;
    });

    static {
        DEADLINES.setRemoveOnCancelPolicy(true);
    }

    private final Context call;
    private final boolean ownDeadline;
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
    }

    void begin(Errand admitted) {
        errand = admitted;
    }

    /** The context for the handler. */
    Context context() {
        return (ownDeadline ? call : Context.current()).withValue(KEY, this);
    }

    /** The errand of a call that is made now. */
    static @Nullable Errand current() {
        ErrandScope scope = KEY.get();
        if (scope != null && scope.errand != null && scope.reaches(Context.current())) {
            return scope.errand;
        }
        Errand onThread = Errand.current();
        return onThread == null
                        || onThread.equals(FROM_CONTEXT.get())
                        || (scope != null && onThread.equals(scope.errand))
                ? null
                : onThread;
    }

    /** Runs a callback in the present context. */
    static void runOn(Errand errand, Runnable callback) {
        Errand outer = FROM_CONTEXT.get();
        FROM_CONTEXT.set(KEY.get() == null ? null : errand);
        try {
            errand.run(callback);
        } finally {
            FROM_CONTEXT.set(outer);
        }
    }

    /** A fork keeps the values. It shows by outliving the call, or by being allowed to. */
    private boolean reaches(Context context) {
        Deadline ours = call.getDeadline();
        Deadline its = context.getDeadline();
        boolean bounded = ours == null || (its != null && !ours.isBefore(its));
        return bounded && (!call.isCancelled() || context.isCancelled());
    }
}
