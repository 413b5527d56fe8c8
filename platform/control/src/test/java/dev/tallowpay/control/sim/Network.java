package dev.tallowpay.control.sim;

import static dev.tallowpay.control.sim.World.MILLIS;
import static dev.tallowpay.control.sim.World.SECONDS;

import com.google.protobuf.ByteString;
import dev.tallowpay.control.wire.Endpoint;
import dev.tallowpay.control.wire.Envelope;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Loses, repeats, delays and cuts off envelopes. Like a link, it delivers only between holders of one link key. */
final class Network {
    private final World world;
    private final Map<Endpoint, Program> listeners = new HashMap<>();
    BiConsumer<Endpoint, Envelope> wiretap = (_, _) -> {};

    private double loss;

    Network(World world) {
        this.world = world;
    }

    /** False if the port is taken. */
    boolean listen(Program program) {
        return listeners.putIfAbsent(program.env.self(), program) == null;
    }

    void close(Program program) {
        listeners.remove(program.env.self(), program);
    }

    /** A network that loses envelopes also repeats them, and delays some by up to a second. */
    void setLoss(double share) {
        loss = share;
    }

    void send(Program from, Endpoint to, Envelope envelope) {
        wiretap.accept(to, envelope);
        List<ByteString> proofs = from.linkKeys();
        for (int copies = world.chance(loss) ? 0 : world.chance(loss) ? 2 : 1; copies > 0; copies--) {
            world.after(world.between(MILLIS / 5, world.chance(loss) ? SECONDS : 5 * MILLIS), () -> {
                Program recipient = listeners.get(to);
                if (recipient != null
                        && !from.machine.muted
                        && from.machine.side == recipient.machine.side
                        && !Collections.disjoint(proofs, recipient.linkKeys())) {
                    recipient.run(() -> recipient.receive(envelope));
                }
            });
        }
    }
}
