package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.RefusedKeys;
import java.time.Duration;

/**
 * Whether callers who number their attempts and state their patience can be relied on to mark their retries and bring
 * their tickets. While they can, no other gateway needs to hear of their refusals, which then cost the same in a fleet of
 * any size. Some retries always return to the gateway that refused them, so a crowd that does neither is soon caught.
 * Then all gateways tell everything, until nobody has been caught for a while. See journal/refusal-news.md.
 */
final class TicketTrust implements RefusedKeys.Trust {
    private static final long DISTRUST_NANOS = Duration.ofSeconds(90).toNanos();
    private static final long WARN_AGAIN_NANOS = Duration.ofSeconds(10).toNanos();

    private final Clock clock;
    private final Neighbours neighbours;
    private final Runnable whenLost;
    private long brokenAt;

    TicketTrust(Clock clock, Neighbours neighbours, Runnable whenLost) {
        this.clock = clock;
        this.neighbours = neighbours;
        this.whenLost = whenLost;
        brokenAt = clock.nanos() - DISTRUST_NANOS;
        neighbours.listen(Topic.DISTRUST, (_, _) -> lose());
        neighbours.listen(Topic.DISTRUST_TO_PASS_ON, (_, _) -> passOn());
    }

    /** Telling a single row costs too little to be worth any risk. */
    @Override
    public boolean holds() {
        return !neighbours.grid().singleRow() && clock.nanos() - brokenAt >= DISTRUST_NANOS;
    }

    @Override
    public void broken() {
        if (clock.nanos() - brokenAt >= WARN_AGAIN_NANOS) {
            neighbours.send(neighbours.grid().oneInEachColumn(), Topic.DISTRUST_TO_PASS_ON);
            passOn();
        }
    }

    private void passOn() {
        neighbours.send(neighbours.grid().column(), Topic.DISTRUST);
        lose();
    }

    private void lose() {
        boolean held = holds();
        brokenAt = clock.nanos();
        if (held) {
            whenLost.run();
        }
    }
}
