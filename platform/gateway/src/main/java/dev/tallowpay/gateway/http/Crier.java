package dev.tallowpay.gateway.http;

import dev.tallowpay.rpc.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Takes a change of the fleet's verdict round one loop's connections, at a pace that their link can be expected to have room for. */
final class Crier {
    private static final Duration TICK = Duration.ofMillis(10);
    private static final int LEAST_TOLD_PER_TICK = 8;

    /** A notice takes two packets. So these are about the packets of devices that call once in 25 s. */
    private static final int CONNECTIONS_PER_NOTICE = 2_500;

    private static final int MOST_PASSED_PER_TICK = 4_096;

    private final Loop loop;
    private Iterator<Connection> rest = Collections.emptyIterator();
    private int toldPerTick;
    private boolean walking;

    Crier(Loop loop) {
        this.loop = loop;
    }

    void beginRound(List<Connection> connections) {
        rest = connections.iterator();
        toldPerTick = Math.max(LEAST_TOLD_PER_TICK, connections.size() / CONNECTIONS_PER_NOTICE);
        if (!walking) {
            walk();
        }
    }

    private void walk() {
        int told = 0;
        for (int passed = 0; rest.hasNext() && told < toldPerTick && passed < MOST_PASSED_PER_TICK; passed++) {
            Connection next = rest.next();
            told += next.onOwnLoop() && next.tellNews() ? 1 : 0;
        }
        walking = rest.hasNext();
        if (walking) {
            loop.after(TICK, this::walk);
        } else {
            rest = Collections.emptyIterator();
        }
    }
}
