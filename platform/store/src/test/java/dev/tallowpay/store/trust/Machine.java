package dev.tallowpay.store.trust;

import dev.tallowpay.control.io.SavedFile;
import dev.tallowpay.control.node.ViewCache;
import dev.tallowpay.control.wire.Envelope;
import dev.tallowpay.control.wire.Node;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.sim.MemoryLog;
import dev.tallowpay.rpc.sim.VirtualLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** The place of one process, which can be killed, paused or cut off. What it has written outlasts it. */
abstract class Machine {
    final World world;
    final Node node;

    boolean cutOff;
    VirtualLoop loop;

    private boolean up;

    Machine(World world, Node node) {
        this.world = world;
        this.node = node;
        loop = new VirtualLoop(world.time);
        loop.kill();
    }

    abstract void launch() throws IOException;

    abstract void tick();

    abstract void receive(Envelope envelope);

    abstract void endTurn() throws IOException;

    final void start() {
        if (up) {
            return;
        }
        up = true;
        loop = new VirtualLoop(world.time) {
            @Override
            public void run(Runnable task) {
                if (running()) {
                    super.run(() -> turn(task));
                } else {
                    super.run(task);
                }
            }
        };
        try {
            launch();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        loop.after(world.between(1, 50), () -> loop.every(Raft.TICK, this::tick));
    }

    final void kill() {
        up = false;
        loop.kill();
    }

    final boolean isUp() {
        return up;
    }

    final void run(Runnable event) {
        loop.run(event);
    }

    /** Its syncs take time. Raft's own simulations lose what is unsynced. */
    final MemoryLog opened(MemoryLog stored) {
        return new MemoryLog(stored) {
            @Override
            public void sync(Runnable done) {
                loop.after(world.between(0.2, 10), done);
            }
        };
    }

    final ViewCache viewCache(MemoryFile file) throws IOException {
        ViewCache cache = new ViewCache(file);
        cache.offer(world.charter);
        return cache;
    }

    private void turn(Runnable task) {
        task.run();
        try {
            endTurn();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static final class MemoryFile implements SavedFile {
        private Optional<byte[]> contents = Optional.empty();

        MemoryFile copy() {
            MemoryFile copy = new MemoryFile();
            copy.contents = contents;
            return copy;
        }

        @Override
        public Optional<byte[]> read() {
            return contents;
        }

        @Override
        public void write(byte[] bytes) {
            contents = Optional.of(bytes);
        }
    }
}
