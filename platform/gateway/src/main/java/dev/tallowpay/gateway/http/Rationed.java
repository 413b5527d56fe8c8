package dev.tallowpay.gateway.http;

import dev.tallowpay.rpc.Loop;
import java.util.ArrayDeque;
import java.util.Queue;

/** Work that would hold up the loop if it were all done at once. A little is taken up in each turn, between other input. */
final class Rationed {
    private final Loop loop;
    private final int perTurn;
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    Rationed(Loop loop, int perTurn) {
        this.loop = loop;
        this.perTurn = perTurn;
    }

    void add(Runnable takeUp) {
        if (waiting.isEmpty()) {
            loop.atEndOfTurn(this::takeUpSome);
        }
        waiting.add(takeUp);
    }

    int size() {
        return waiting.size();
    }

    void takeUpAll() {
        takeUp(waiting.size());
    }

    private void takeUpSome() {
        takeUp(perTurn);
        if (!waiting.isEmpty()) {
            // An action added at the end of a turn would run in that same turn.
            loop.execute(() -> loop.atEndOfTurn(this::takeUpSome));
        }
    }

    private void takeUp(int most) {
        for (int i = 0; i < most && !waiting.isEmpty(); i++) {
            waiting.remove().run();
        }
    }
}
