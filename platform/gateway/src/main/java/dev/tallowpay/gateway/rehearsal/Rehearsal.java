package dev.tallowpay.gateway.rehearsal;

import dev.tallowpay.gateway.auth.TokenMint;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a gateway's code until the JVM has compiled it, before any caller depends on it. Interpreted, a gateway cannot
 * even refuse at the rate that it is sent, and while its port is closed callers go elsewhere at no cost.
 */
public final class Rehearsal {
    /** About a second's work. Counted, not timed, because a busy machine is where cold code hurts most. */
    public static final int REQUESTS = 10_000;

    /** A whole tier that restarts is away for up to this much longer. */
    public static final Duration LIMIT = Duration.ofSeconds(3);

    private static final System.Logger LOG = System.getLogger(Rehearsal.class.getName());
    private static final int SECRET_BYTES = 32;

    /** Requests sent, and how the edge ended them. */
    public record Tally(int sent, int answered, int unanswered) {}

    private Rehearsal() {}

    /**
     * Blocks until that many are sent or the time is up, and plays each script at least once. Leaves no thread or
     * socket behind.
     *
     * @param tls what the real gateway will serve with, or null for clear text
     */
    public static Tally run(int requests, Duration limit, @Nullable SslContext tls) {
        long endsAt = System.nanoTime() + limit.toNanos();
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        try (Stage stage = new Stage(secret, tls)) {
            List<Script> scripts = scripts(new TokenMint(secret));
            int sent = 0;
            try {
                Callers callers = new Callers(stage, tls != null);
                do {
                    sent += scripts.stream().mapToInt(Script::requests).sum();
                    callers.play(scripts, endsAt);
                } while (sent < requests && System.nanoTime() - endsAt < 0);
            } catch (IOException e) {
                LOG.log(Level.WARNING, "the rehearsal was cut short, so the first callers may wait", e);
            }
            return new Tally(sent, stage.answered(), stage.unanswered());
        }
    }

    /** Short connections too, since accepting and closing is most of what some callers cost. */
    private static List<Script> scripts(TokenMint tokens) {
        var random = new SplittableRandom(1);
        List<Script> scripts = new ArrayList<>();
        // The last stand for a backlog.
        for (int deadlineMillis : List.of(2_000, 2_000, 1)) {
            List<Line> lines = Stream.generate(() -> Line.draw(tokens, random, deadlineMillis))
                    .limit(96)
                    .toList();
            scripts.add(Script.http2(lines));
            scripts.add(Script.http1(lines.subList(0, 16)));
            scripts.add(Script.http1(lines.subList(16, 17)));
        }
        return scripts;
    }
}
