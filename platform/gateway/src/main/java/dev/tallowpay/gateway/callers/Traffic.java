package dev.tallowpay.gateway.callers;

import dev.tallowpay.gateway.callers.Sampler.Sample;
import dev.tallowpay.gateway.json.JsonWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Who has called this gateway in the last few seconds, and how they fared, for {@code top}. Thread-safe. */
public final class Traffic {
    private static final int WINDOW_SECONDS = 5;
    private static final long WINDOW_NANOS = WINDOW_SECONDS * 1_000_000_000L;
    private static final int CALLERS_TOLD = 100;

    private static final class Sum {
        double requests;
        double refused;
        double failed;
        double micros;

        void add(Sample sample, double weight, long now) {
            int status = sample.status;
            requests += weight;
            refused += status == 429 ? weight : 0;
            failed += status >= 500 ? weight : 0;
            // One that is still waiting counts with its wait so far, or a stall would look fast.
            micros += weight * Math.max(0, status == 0 ? now - sample.startedAt : sample.tookNanos) / 1e3;
        }
    }

    private final List<Sampler> samplers = new CopyOnWriteArrayList<>();

    /** One for each loop. */
    public Sampler newSampler(RandomGenerator random) {
        Sampler sampler = new Sampler(random);
        samplers.add(sampler);
        return sampler;
    }

    /** JSON with estimated counts for the window. It takes milliseconds, so not for a loop. */
    public byte[] report(long now) {
        Map<String, Sum> callers = new HashMap<>();
        Map<String, Sum> shards = new HashMap<>();
        for (Sampler sampler : samplers) {
            List<Sample> recent = sampler.samples()
                    .filter(sample -> now - sample.startedAt < WINDOW_NANOS)
                    .toList();
            double scale = recent.size() < Sampler.KEPT ? 1 : (double) WINDOW_NANOS / span(recent, now);
            for (Sample sample : recent) {
                double weight = scale * sample.weight;
                callers.computeIfAbsent(sample.subject, _ -> new Sum()).add(sample, weight, now);
                shards.computeIfAbsent(Integer.toString(sample.shard), _ -> new Sum())
                        .add(sample, weight, now);
            }
        }
        JsonWriter json = new JsonWriter().begin().member("window_s", WINDOW_SECONDS);
        write(
                json,
                "callers",
                Stream.concat(most(callers, sum -> sum.requests), most(callers, sum -> sum.refused + sum.failed))
                        .distinct());
        write(json, "shards", shards.entrySet().stream());
        return json.finish();
    }

    private static long span(List<Sample> samples, long now) {
        return samples.stream().mapToLong(sample -> now - sample.startedAt).reduce(1, Math::max);
    }

    private static Stream<Map.Entry<String, Sum>> most(Map<String, Sum> sums, ToDoubleFunction<Sum> figure) {
        return sums.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparingDouble(figure).reversed()))
                .limit(CALLERS_TOLD);
    }

    private static void write(JsonWriter json, String name, Stream<Map.Entry<String, Sum>> sums) {
        json.beginArray(name);
        sums.forEach(entry -> json.beginObject()
                .member("name", entry.getKey())
                .member("requests", Math.round(entry.getValue().requests))
                .member("refused", Math.round(entry.getValue().refused))
                .member("failed", Math.round(entry.getValue().failed))
                .member("micros", Math.round(entry.getValue().micros))
                .endObject());
        json.endArray();
    }
}
