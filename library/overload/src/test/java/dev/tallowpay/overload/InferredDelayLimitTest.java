package dev.tallowpay.overload;

import java.time.Duration;

class InferredDelayLimitTest extends LimitBehaviour {
    /** Each caller learns its own baseline, and the one whose baseline is highest gets the most. */
    @Override
    double leastPart() {
        return 0.55;
    }

    @Override
    double greatestPart() {
        return 1.45;
    }

    @Override
    ConcurrencyLimit limit(Duration target, Clock clock) {
        return new InferredDelayLimit(target, clock);
    }
}
