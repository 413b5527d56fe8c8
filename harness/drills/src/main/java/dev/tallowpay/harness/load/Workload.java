package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Kind;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * All the traffic of a run. Rates and counts are for the whole run; each machine takes its share.
 *
 * @param duration how long the streams run after the start. They go on for as long as a request
 *     that began in this time is still being retried, so that no retry is judged against silence.
 */
public record Workload(long seed, Duration duration, Market market, List<Stream> streams) {
    public Workload {
        streams = List.copyOf(streams);
        Require.positive("duration", duration);
        Require.between("the number of streams", streams.size(), 1, 64);
        Require.that(
                streams.stream().map(Stream::name).distinct().count() == streams.size(),
                "two streams have the same name");
        Require.that(
                market.sale().on()
                        || !hasAny(
                                streams,
                                Set.of(Kind.LIMITED_CHECKOUT, Kind.CARD_OFFER, Kind.CAPTURE, Kind.VOID, Kind.RESTOCK)),
                "limited_checkout, card_offer, capture, void and restock need a 'stock' in the market");
    }

    boolean hasAny(Set<Kind> kinds) {
        return hasAny(streams, kinds);
    }

    private static boolean hasAny(List<Stream> streams, Set<Kind> kinds) {
        return streams.stream()
                .anyMatch(stream -> !Collections.disjoint(stream.mix().weights().keySet(), kinds));
    }

    /** The populations that the streams draw on, in order of first use. */
    public List<Population> populations() {
        return streams.stream().map(Stream::population).distinct().toList();
    }

    /** With every stream at its highest rate. */
    public double peakPerSecond() {
        return streams.stream()
                .mapToDouble(stream -> stream.weight(Rate::peakPerSecond))
                .sum();
    }
}
