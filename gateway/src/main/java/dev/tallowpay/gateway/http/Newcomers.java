package dev.tallowpay.gateway.http;

import dev.tallowpay.rpc.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * New connections that would hold up the loop if all were set up at once: those that gathered during a pause, and all that
 * need a TLS handshake. They are taken up the newest first, since those callers are the likeliest to be waiting still, and
 * a few in each turn, so that other input is read in between.
 */
final class Newcomers {
    private final Loop loop;
    private final int perTurn;
    private final Deque<Runnable> waiting = new ArrayDeque<>();

    Newcomers(Loop loop, int perTurn) {
        this.perTurn = perTurn;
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
        takeUp(perTurn);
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
