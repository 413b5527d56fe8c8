package dev.tallowpay.gateway.admission;

import static dev.tallowpay.gateway.admission.EdgeBench.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * One fault of a {@link Simulation}.
 *
 * @param gateways how many it hits, from the first on; a fault behind the gateways hits them all
 */
record Mishap(Kind kind, int gateways, double fromS, double toS) {
    enum Kind {
        /** Nothing behind the gateways answers. */
        STALL,
        /** The tiers behind the gateways refuse every other call. */
        BROWNOUT,
        /** The load triples, which is twice what those tiers can take. */
        OVERLOAD,
        /** Requests wait in the gateway's sockets. */
        FREEZE,
        /** Connections are refused. Gateways come back one by one, and refuse half of their first second. */
        CRASH,
        /** Connections are refused, but the gateway lives on. */
        RESET,
        /** The callers' packets are lost. */
        DROP,
        /** The callers' packets are kept, and delivered at the end. */
        HOLD,
        /** Packets from and to the callers take 200 ms longer. */
        DELAY,
        /** A graceful restart: the gateway tells the others, and refuses connections until its new process runs. */
        STOP;

        boolean behindGateways() {
            return compareTo(FREEZE) < 0;
        }
    }

    /** A fault behind the gateways and one at them, which overlap or follow each other within 10 s. */
    static List<Mishap> storm(int gateways, double fromS, RandomGenerator random) {
        Kind[] kinds = Kind.values();
        int firstAtGateways = Kind.FREEZE.ordinal();
        List<Mishap> storm = new ArrayList<>();
        for (Kind kind : List.of(
                kinds[random.nextInt(Kind.OVERLOAD.ordinal())],
                kinds[random.nextInt(firstAtGateways, Kind.STOP.ordinal())])) {
            double start = random.nextBoolean() ? 0 : random.nextDouble(5);
            double end = random.nextBoolean() ? 10 : random.nextDouble(start + 2, 10);
            int hit = kind.behindGateways() || random.nextBoolean() ? gateways : 1 + random.nextInt(gateways);
            storm.add(new Mishap(kind, hit, fromS + start, fromS + end));
        }
        return storm;
    }

    long from() {
        return (long) (fromS * SECOND);
    }

    long to(int gateway) {
        return (long) (toS * SECOND) + (kind == Kind.CRASH ? gateway * SECOND / gateways : 0);
    }

    boolean hits(int gateway, long nanos) {
        return gateway < gateways && nanos >= from() && nanos < to(gateway);
    }

    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%s of %d from %.1f to %.1f s", kind, gateways, fromS, toS);
    }
}
