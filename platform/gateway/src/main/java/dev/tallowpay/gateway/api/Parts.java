package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.gateway.callers.Quotas;
import dev.tallowpay.gateway.callers.Sampler;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.rpc.Flow;
import java.util.List;
import java.util.random.RandomGenerator;

/** What all the requests of one loop share. Use it on that loop. */
record Parts(
        EdgeLink edge,
        Stages stages,
        Clock clock,
        RandomGenerator random,
        Authenticator tokens,
        Cors cors,
        Features features,
        RevocationCopy revocations,
        Quotas quotas,
        Sampler sampler,
        AttemptReader attempts,
        Answers answers,
        OfferMaker offers,
        Crowds crowds,
        List<Excess> excesses,
        ApiMetrics.Tally metrics) {
    Excess excessOf(Flow flow) {
        return excesses.get(flow.ordinal());
    }
}
