package dev.tallowpay.gateway.http;

import dev.tallowpay.rpc.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Connections that waited in the accept queue through a pause. They are taken up the newest first, since those callers
 * are the likeliest to be waiting still, and a few in each turn, so that fresh input is read in between.
 */
final class Latecomers {
    private static final int PER_TURN = 16;

    private final Loop loop;
    private final Deque<Runnable> waiting = new ArrayDeque<>();

    Latecomers(Loop loop) {
        this.loop = loop;
    }

    void add(Runnable takeUp) {
        if (waiting.isEmpty()) {
            loop.atEndOfTurn(this::takeUpSome);
        }
        waiting.push(takeUp);
    }

    int size() {
        return waiting.size();
    }

    void takeUpAll() {
        takeUp(waiting.size());
    }

    private void takeUpSome() {
        takeUp(PER_TURN);
        if (!waiting.isEmpty()) {
            // An action added at the end of a turn would run in that same turn.
            loop.execute(() -> loop.atEndOfTurn(this::takeUpSome));
        }
    }

    private void takeUp(int most) {
        for (int i = 0; i < most && !waiting.isEmpty(); i++) {
            waiting.pop().run();
        }
    }
}
