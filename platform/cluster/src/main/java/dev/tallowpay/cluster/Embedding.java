package dev.tallowpay.cluster;

import dev.tallowpay.cluster.layout.Slot;
import dev.tallowpay.cluster.process.Launch;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For a cluster whose nodes are launched in a way that only this process knows, as a drill's are. So its agent runs here too. */
public final class Embedding {
    public interface RunningAgent extends AutoCloseable {
        @Override
        void close();
    }

    private final Function<Slot, Launch> launches;
    private @Nullable RunningAgent agent;

    Embedding(Function<Slot, Launch> launches) {
        this.launches = launches;
    }

    Launch launchOf(Slot slot) {
        return launches.apply(slot);
    }

    /** Does nothing if one runs. */
    public synchronized void startAgent(Supplier<RunningAgent> start) {
        if (agent == null) {
            agent = start.get();
        }
    }

    synchronized boolean hasAgent() {
        return agent != null;
    }

    synchronized void stopAgent() {
        if (agent != null) {
            agent.close();
            agent = null;
        }
    }
}
