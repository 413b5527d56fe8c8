package dev.tallowpay.harness.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tallowpay.client.Outcome;
import dev.tallowpay.harness.load.http.Answer;
import dev.tallowpay.harness.load.http.Outgoing;
import dev.tallowpay.harness.load.http.Outgoing.Header;
import java.time.Duration;

/** Any client but ours: it retries by a {@link RetryRule}, and knows nothing of tickets. */
final class RuledRetrying implements Retrying {
    /** What a gateway assumes of a request without {@code Deadline-Ms}. */
    private static final long DEFAULT_BUDGET_MILLIS = 2_000;

    private final Lane lane;
    private final Population population;
    private final int device;
    private final int gateways;
    private final RetryRule rule;
    private final boolean sendsDeadline;
    private final boolean marksRetries;
    private final boolean heedsPatience;
    private final long giveUpAt;
    private int gateway;
    private int attempts = 1;
    private int failedConnects;
    private long dueAt;

    RuledRetrying(Lane lane, Caller caller, long now, RetryRule rule) {
        this(lane, caller, now, rule, true, true, true);
    }

    RuledRetrying(Lane lane, Caller caller, long now, Client.Foreign client) {
        this(lane, caller, now, schedule(client), client.sendsDeadline(), client.marksRetries(), false);
    }

    private RuledRetrying(
            Lane lane,
            Caller caller,
            long now,
            RetryRule rule,
            boolean sendsDeadline,
            boolean marksRetries,
            boolean heedsPatience) {
        this.lane = lane;
        this.rule = rule;
        this.sendsDeadline = sendsDeadline;
        this.heedsPatience = heedsPatience;
        this.marksRetries = marksRetries;
        population = caller.population();
        device = caller.device();
        gateways = caller.gateways();
        gateway = caller.home();
        dueAt = now;
        giveUpAt = now + caller.patienceNanos();
    }

    /** One attempt, at whichever gateway takes a connection. */
    static Retrying never(Lane lane, Population population, int home, long now) {
        Caller caller = new Caller(population, 0, population.patience().most().toNanos(), lane.gateways(), home);
        return new RuledRetrying(lane, caller, now, (_, _, _, _, _, _) -> RetryRule.GIVE_UP);
    }

    private static RetryRule schedule(Client.Foreign client) {
        return (_, attempts, _, hintNanos, _, random) -> {
            if (attempts > client.retryAfter().size()) {
                return RetryRule.GIVE_UP;
            }
            if (client.obeysHints() && hintNanos > 0) {
                return SECONDS.toNanos(Math.ceilDiv(hintNanos, SECONDS.toNanos(1)));
            }
            Duration wait = client.retryAfter().get(attempts - 1);
            return (long) (wait.toNanos() * (1 - client.jitter() * random.nextDouble()));
        };
    }

    @Override
    public int gateway() {
        return gateway;
    }

    @Override
    public long dueAt() {
        return dueAt;
    }

    @Override
    public long budgetMillis(long now) {
        return sendsDeadline ? NANOSECONDS.toMillis(timeoutNanos(now)) : DEFAULT_BUDGET_MILLIS;
    }

    @Override
    public long timeoutNanos(long now) {
        long deadline = population.deadline().toNanos();
        return heedsPatience ? Math.min(deadline, Math.max(MILLISECONDS.toNanos(1), giveUpAt - now)) : deadline;
    }

    @Override
    public void addHeaders(Outgoing request, long now) {
        request.with(Header.DEADLINE_MS, sendsDeadline ? Long.toString(budgetMillis(now)) : null)
                .with(Header.ATTEMPT, marksRetries ? Integer.toString(attempts) : null);
    }

    @Override
    public boolean answered(Outcome outcome, Answer answer, Body body, long now) {
        if (!answer.saysComeBack()) {
            rule.afterAnswer(device);
            return false;
        }
        if (!population.link().sticky()) {
            gateway = lane.random.nextInt(gateways);
        }
        return failed(answer.status(), MILLISECONDS.toNanos(answer.retryAfterMs()), now);
    }

    @Override
    public boolean silent(long now) {
        gateway = lane.random.nextInt(gateways);
        return failed(0, 0, now);
    }

    /** Like any stock client, it tries each address that it knows before it calls the try a failure. */
    @Override
    public boolean unreachable(long now) {
        if (++failedConnects >= gateways) {
            return silent(now);
        }
        gateway = ((failedConnects == 1 ? lane.random.nextInt(gateways) : gateway) + 1) % gateways;
        dueAt = now;
        return now < giveUpAt;
    }

    private boolean failed(int status, long hintNanos, long now) {
        long wait = rule.afterFailure(device, attempts++, status, hintNanos, giveUpAt - now, lane.random);
        failedConnects = 0;
        dueAt = now + wait;
        return wait != RetryRule.GIVE_UP && dueAt < giveUpAt;
    }
}
