package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * The prices on the merchants' pages, which any shopper can see. A product has one change under way at
 * a time, and each change adds one, so that a stale price always shows as too low a total.
 */
final class Prices {
    private static final int CHANGING = 1;

    private final Catalog catalog;

    /** Twice the number of acknowledged changes, plus {@link #CHANGING}. */
    private final AtomicIntegerArray states;

    /** Until then a look at the states would only be a cache miss. */
    private volatile boolean anyChanged;

    Prices(Catalog catalog) {
        this.catalog = catalog;
        states = new AtomicIntegerArray(catalog.merchants() * catalog.products());
    }

    long of(int merchant, int product) {
        return Catalog.firstPrice(merchant, product) + (anyChanged ? states.get(slot(merchant, product)) >> 1 : 0);
    }

    /** Returns false if the product's last change is still under way, or in doubt. */
    boolean beginChange(int merchant, int product) {
        anyChanged = true;
        return (states.getAndUpdate(slot(merchant, product), state -> state | CHANGING) & CHANGING) == 0;
    }

    void endChange(int merchant, int product, boolean applied) {
        states.addAndGet(slot(merchant, product), applied ? 1 : -1);
    }

    private int slot(int merchant, int product) {
        return merchant * catalog.products() + product;
    }
}
