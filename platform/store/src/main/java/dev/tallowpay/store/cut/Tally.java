package dev.tallowpay.store.cut;

import dev.tallowpay.store.api.cut.Sum;
import java.math.BigInteger;

/** Adds up amounts exactly. */
final class Tally {
    private long count;
    private long negative;
    private BigInteger total = BigInteger.ZERO;

    void add(long amount) {
        add(BigInteger.valueOf(amount));
    }

    void add(BigInteger amount) {
        count++;
        negative += amount.signum() < 0 ? 1 : 0;
        total = total.add(amount);
    }

    Sum toSum() {
        return Sum.newBuilder()
                .setCount(count)
                .setNegative(negative)
                .setTotal(total.toString())
                .build();
    }
}
