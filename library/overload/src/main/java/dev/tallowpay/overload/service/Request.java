package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Began;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Deadline;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A call as it arrives.
 *
 * @param intention a hash of the caller and the idempotency key; 0 without a key
 * @param caller a hash of the credentials; 0 without any
 * @param budgetNanos how long the caller will wait, from {@code arrivedAt}; {@link #UNBOUNDED} if it does not say
 */
public record Request(
        long intention,
        long caller,
        int number,
        boolean probe,
        long patienceNanos,
        @Nullable String ticket,
        long arrivedAt,
        long budgetNanos,
        long ageNanos)
        implements Arrival {
    public static final long UNBOUNDED = Long.MAX_VALUE / 2;

    /** Nobody outside can know which keys collide. */
    private static final long SEED = ThreadLocalRandom.current().nextLong();

    /**
     * Reads the {@link Fields} of a request.
     *
     * @throws IllegalArgumentException if one is malformed; the message is fit for the caller
     */
    public static Request of(Function<String, @Nullable String> fields, long arrivedAt) {
        String credentials = fields.apply(Fields.AUTHORIZATION);
        String key = fields.apply(Fields.IDEMPOTENCY_KEY);
        long caller = credentials == null ? 0 : hash(SEED, credentials);
        long budgetMillis = number(fields, Fields.DEADLINE_MS);
        long began = checked(fields, Fields.BEGAN_MS, value -> Fields.number(value, Long.MAX_VALUE));
        began = began >= 0 || key == null ? began : Began.inKey(key.replace("\"", ""));
        return new Request(
                key == null ? 0 : hash(SEED + caller, key),
                caller,
                (int) Math.max(0, number(fields, Fields.ATTEMPT)),
                fields.apply(Fields.PROBE) != null,
                TimeUnit.MILLISECONDS.toNanos(Math.max(0, number(fields, Fields.PATIENCE_MS))),
                fields.apply(Fields.RETRY_TICKET),
                arrivedAt,
                budgetMillis < 0 ? UNBOUNDED : TimeUnit.MILLISECONDS.toNanos(budgetMillis),
                Began.ageNanos(began, 0));
    }

    /** For a protocol that counts attempts itself, and has one deadline for all of them. */
    public Request within(long nativeBudgetNanos, int nativeNumber) {
        long budget = Math.min(budgetNanos, nativeBudgetNanos);
        long patience = patienceNanos == 0 && budget < UNBOUNDED ? Math.max(1, budget) : patienceNanos;
        return new Request(
                intention,
                caller,
                Math.max(number, nativeNumber),
                probe,
                patience,
                ticket,
                arrivedAt,
                budget,
                ageNanos);
    }

    @Override
    public boolean keyed() {
        return intention != 0;
    }

    @Override
    public Deadline deadline() {
        return new Deadline(arrivedAt + budgetNanos);
    }

    Claim claim() {
        return new Claim(caller, caller, 1);
    }

    private static long number(Function<String, @Nullable String> fields, String name) {
        return checked(fields, name, Fields::number);
    }

    private static long checked(
            Function<String, @Nullable String> fields, String name, ToLongFunction<@Nullable String> reader) {
        String value = fields.apply(name);
        long number = reader.applyAsLong(value);
        if (value != null && number < 0) {
            throw new IllegalArgumentException(name + " must be a whole number, 0 or more");
        }
        return number;
    }

    private static long hash(long seed, String text) {
        long hash = seed;
        for (int i = 0; i < text.length(); i++) {
            hash = (hash ^ text.charAt(i)) * 0x9e3779b97f4a7c15L;
            hash ^= hash >>> 32;
        }
        return hash;
    }
}
