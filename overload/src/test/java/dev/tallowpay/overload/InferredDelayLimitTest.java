package dev.tallowpay.overload;

import java.time.Duration;

class InferredDelayLimitTest extends LimitBehaviour {
    /** Each caller learns its own baseline, and the one whose baseline is highest gets the most. */
    @Override
    double unevenness() {
        return 0.45;
    }

    @Override
    ConcurrencyLimit limit(Duration target, Clock clock) {
        return new InferredDelayLimit(target, clock);
    }
}
