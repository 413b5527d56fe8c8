package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.Console;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Role;
import dev.tallowpay.store.table.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A store node whose disk does not let it start. It tries again until it can, and is then whatever has started. Meanwhile
 * it is silent to its peers, since a report of nothing would count as a lost disk. Use on the loop.
 */
public final class PendingStart implements Role {
    private static final System.Logger LOG = System.getLogger(PendingStart.class.getName());

    private static final Duration RETRY = Duration.ofSeconds(2);

    /** One try, which leaves nothing open if it fails. */
    public interface Start {
        Role run() throws IOException;
    }

    private final Loop loop;
    private final Start start;
    private @Nullable Role started;
    private String problem = "";
    private boolean stopped;

    private PendingStart(Loop loop, Start start) {
        this.loop = loop;
        this.start = start;
    }

    /** Throws if the start fails for any other reason. */
    public static Role of(Loop loop, Start start) {
        PendingStart pending = new PendingStart(loop, start);
        pending.attempt();
        return pending.started != null ? pending.started : pending;
    }

    private void attempt() {
        if (stopped) {
            return;
        }
        try {
            started = start.run();
        } catch (IOException e) {
            if (!Failures.isDiskFault(e)) {
                throw new UncheckedIOException(e.getMessage(), e);
            }
            if (problem.isEmpty()) {
                LOG.log(Level.ERROR, Problems.diskFailsStart(e));
            }
            problem = Problems.diskFailsStart(e);
            loop.after(RETRY, this::attempt);
        }
    }

    @Override
    public boolean ready() {
        return started != null && started.ready();
    }

    @Override
    public Map<String, Object> status() {
        return started != null
                ? started.status()
                : ReplicaStatus.unstarted(problem).toMap();
    }

    @Override
    public Console console() {
        return started != null ? started.console() : Console.NONE;
    }

    @Override
    public void stop(Runnable done) {
        stopped = true;
        if (started != null) {
            started.stop(done);
        } else {
            done.run();
        }
    }
}
