package dev.tallowpay.overload;

import java.time.Duration;

class InferredDelayLimitTest extends LimitBehaviour {
    @Override
    ConcurrencyLimit limit(Duration target, Clock clock) {
        return new InferredDelayLimit(target, clock);
    }
}
