package dev.tallowpay.client.connection;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds out whether a dial that timed out met one silent gateway, or a fault of all that has just ended. In the first
 * case its calls are missing from the fleet's traffic, and need no room elsewhere. It is so if another gateway opens
 * promptly, and the first still does not when it is dialed afresh. See journal/bugs/load-silent-gateway-holds-devices.md.
 */
final class Bypass {
    /** A dial that took longer may have waited for something to heal, together with many others. */
    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A dial is given up a second after its successor has opened. An older connection shows nothing of the present. */
    private static final long RECENT_NANOS = 3 * Connection.LOOK_NANOS;

    /** When the gateway returns, the calls of this much time come on top of its own. */
    private static final long LEEWAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final Connections<?> device;
    private final int suspect;
    private List<Consumer<Dial>> calls;

    Bypass(Connections<?> device, int suspect, List<Consumer<Dial>> calls) {
        this.device = device;
        this.suspect = suspect;
        this.calls = calls;
    }

    void start() {
        if (calls.isEmpty() || device.home().gateway() == suspect) {
            tell(take(), Dial.TIMED_OUT);
            return;
        }
        device.transport.after(PROMPT_NANOS, () -> tell(take(), Dial.TIMED_OUT));
        Connection other = device.to(device.home().gateway());
        other.whenDialed(how -> {
            List<Consumer<Dial>> taken = take();
            if (!taken.isEmpty()
                    && how == Dial.OPENED
                    && other.dialNanos() <= PROMPT_NANOS
                    && other.ageNanos() <= RECENT_NANOS) {
                dialAgain(taken, 2 * other.dialNanos() + LEEWAY_NANOS);
            } else {
                tell(taken, Dial.TIMED_OUT);
            }
        });
    }

    private void dialAgain(List<Consumer<Dial>> taken, long forNanos) {
        Connection probe = device.dial(suspect);
        probe.retire();
        device.transport.after(forNanos, () -> {
            Dial verdict = probe.dialing() ? Dial.BYPASSED : Dial.TIMED_OUT;
            probe.close();
            tell(taken, verdict);
        });
    }

    private List<Consumer<Dial>> take() {
        List<Consumer<Dial>> taken = calls;
        calls = List.of();
        return taken;
    }

    private static void tell(List<Consumer<Dial>> waiting, Dial how) {
        waiting.forEach(then -> then.accept(how));
    }
}
