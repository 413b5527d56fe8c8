package dev.tallowpay.pricing;

import dev.tallowpay.rpc.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers a few of a turn's baskets, so that their prices come from memory together. One by one, each basket would wait for
 * its own. Nothing waits beyond its turn.
 */
final class LookupBatch {
    /** About as many reads as a processor can wait for at once. */
    private static final int LINES = 32;

    @SuppressWarnings("ArrayRecordComponent") // Handed on, and never compared.
    record Wanted(BasketView basket, int slot, PriceTable table, SipHash.Digest[] digests, Consumer<Lookup> done) {}

    private final Loop loop;
    private final Consumer<Wanted> lookUp;
    private final Runnable endTurn = this::endTurn;
    private List<Wanted> waiting = new ArrayList<>();
    private int lines;
    private boolean awaitsEndOfTurn;

    LookupBatch(Loop loop, Consumer<Wanted> lookUp) {
        this.loop = loop;
        this.lookUp = lookUp;
    }

    void add(Wanted wanted) {
        waiting.add(wanted);
        lines += wanted.digests.length;
        if (lines >= LINES) {
            finish();
        } else if (!awaitsEndOfTurn) {
            awaitsEndOfTurn = true;
            loop.atEndOfTurn(endTurn);
        }
    }

    private void endTurn() {
        awaitsEndOfTurn = false;
        finish();
    }

    private void finish() {
        List<Wanted> batch = waiting;
        waiting = new ArrayList<>(batch.size());
        lines = 0;
        for (Wanted wanted : batch) {
            wanted.table.fetch(wanted.digests);
        }
        batch.forEach(lookUp);
    }
}
