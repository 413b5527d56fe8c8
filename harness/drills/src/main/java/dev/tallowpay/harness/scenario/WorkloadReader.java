package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.harness.load.Arrivals;
import dev.tallowpay.harness.load.CardProcessor;
import dev.tallowpay.harness.load.KeyMisuse;
import dev.tallowpay.harness.load.Market;
import dev.tallowpay.harness.load.Mix;
import dev.tallowpay.harness.load.Population;
import dev.tallowpay.harness.load.Rate;
import dev.tallowpay.harness.load.Shape;
import dev.tallowpay.harness.load.Stream;
import dev.tallowpay.harness.load.Workload;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Reads the {@code market} and {@code streams} sections. */
final class WorkloadReader {
    private enum NamedMix {
        CHECKOUT,
        RETAIL,
        MARKETPLACE
    }

    private final Rates rates;

    WorkloadReader(Rates rates) {
        this.rates = rates;
    }

    Workload read(YamlMap root, long seed, Duration duration) {
        Market market = root.optional("market").map(WorkloadReader::market).orElse(Market.DEFAULT);
        Map<String, Population> populations = PopulationReader.read(root);
        List<Stream> streams = root.required("streams").asEntries().entrySet().stream()
                .map(entry -> stream(entry.getKey(), entry.getValue(), populations))
                .toList();
        return new Fields(root).build(() -> new Workload(seed, duration, market, streams));
    }

    private static Market market(YamlValue value) {
        Fields market = Fields.of(
                value,
                "merchants",
                "products_per_merchant",
                "nearly_empty_share",
                "nearly_empty_balance",
                "past_checkouts",
                "stock",
                "hold",
                "processor_hangs");
        Market standard = Market.DEFAULT;
        return market.build(() -> new Market(
                market.count("merchants", standard.merchants()),
                market.count("products_per_merchant", standard.productsPerMerchant()),
                market.share("nearly_empty_share", standard.nearlyEmptyShare()),
                market.amount("nearly_empty_balance", standard.nearlyEmptyBalance()),
                market.amount("past_checkouts", standard.pastCheckouts()),
                new Sale(
                        market.amount("stock", 0),
                        Math.ceilDiv(market.time("hold", Duration.ZERO).toMillis(), 1_000)),
                market.map()
                        .optional("processor_hangs")
                        .map(WorkloadReader::processor)
                        .orElse(CardProcessor.HEALTHY)));
    }

    private static CardProcessor processor(YamlValue hangs) {
        return new CardProcessor(Fields.oneOrMore(hangs).stream()
                .map(hang -> hang.asMap("at", "for"))
                .map(hang -> new CardProcessor.Hang(
                        hang.required("at").asDuration(), hang.required("for").asDuration()))
                .sorted(Comparator.comparing(CardProcessor.Hang::at))
                .toList());
    }

    private Stream stream(String name, YamlValue value, Map<String, Population> populations) {
        Fields stream = Fields.of(
                value,
                "population",
                "rate",
                "repeat_every",
                "burst",
                "aligned_to",
                "callers",
                "pause",
                "mix",
                "shape",
                "keys");
        YamlMap map = stream.map();
        return stream.build(() -> new Stream(
                name,
                population(map, populations),
                arrivals(stream),
                map.optional("mix").map(WorkloadReader::mix).orElse(Mix.CHECKOUT),
                map.optional("shape").map(WorkloadReader::shape).orElse(Shape.DEFAULT),
                map.optional("keys").map(WorkloadReader::keys).orElse(KeyMisuse.NONE)));
    }

    private static Population population(YamlMap stream, Map<String, Population> populations) {
        if (populations.size() == 1 && !stream.has("population")) {
            return populations.values().iterator().next();
        }
        YamlValue name = stream.required("population");
        Population population = populations.get(name.asString());
        if (population == null) {
            throw name.error("expected one of " + String.join(", ", populations.keySet()));
        }
        return population;
    }

    private Arrivals arrivals(Fields stream) {
        YamlMap map = stream.map();
        if (map.has("repeat_every") && !map.has("rate")) {
            throw map.required("repeat_every").error("needs 'rate'");
        }
        if (map.has("callers")) {
            if (map.has("rate") || map.has("burst") || map.has("aligned_to")) {
                throw map.error("callers in a closed loop set their own pace; remove 'rate', 'burst' and 'aligned_to'");
            }
            return new Arrivals.ClosedLoop(stream.count("callers", 0), stream.time("pause", Duration.ZERO));
        }
        if (map.has("pause")) {
            throw map.required("pause").error("needs 'callers'");
        }
        if (map.has("burst") && map.has("aligned_to")) {
            throw map.error("give 'burst' or 'aligned_to', not both");
        }
        Rate rate = new Rate(
                rate(map.required("rate")).points(),
                map.optional("repeat_every").map(YamlValue::asDuration).orElse(null));
        if (map.has("burst")) {
            return new Arrivals.Bursty(rate, stream.count("burst", 0));
        }
        return map.has("aligned_to")
                ? new Arrivals.Aligned(rate, map.required("aligned_to").asDuration())
                : new Arrivals.Poisson(rate);
    }

    private Rate rate(YamlValue value) {
        if (!value.isList()) {
            return Rate.steady(rates.perSecond(value));
        }
        return new Rate(value.asList().stream()
                .map(point -> point.asMap("at", "rate"))
                .map(point ->
                        new Rate.Point(point.required("at").asDuration(), rates.perSecond(point.required("rate"))))
                .toList());
    }

    private static Mix mix(YamlValue value) {
        if (!value.isMap()) {
            return switch (value.asEnum(NamedMix.class)) {
                case CHECKOUT -> Mix.CHECKOUT;
                case RETAIL -> Mix.RETAIL;
                case MARKETPLACE -> Mix.MARKETPLACE;
            };
        }
        Fields mix = Fields.of(
                value,
                Arrays.stream(Kind.values())
                        .filter(Kind::inMixes)
                        .map(Kind::label)
                        .toArray(String[]::new));
        Map<Kind, Double> weights = new EnumMap<>(Kind.class);
        Arrays.stream(Kind.values())
                .filter(kind -> mix.map().has(kind.label()))
                .forEach(kind -> weights.put(kind, mix.number(kind.label(), 1e9, 0)));
        return mix.build(() -> new Mix(weights));
    }

    private static Shape shape(YamlValue value) {
        Fields shape = Fields.of(
                value,
                "merchant_skew",
                "product_skew",
                "hot_merchant",
                "hot_product",
                "min_lines",
                "max_lines",
                "page_size");
        Shape standard = Shape.DEFAULT;
        int minLines = shape.count("min_lines", standard.minLines());
        return shape.build(() -> new Shape(
                shape.number("merchant_skew", 10, standard.merchantSkew()),
                shape.number("product_skew", 10, standard.productSkew()),
                shape.share("hot_merchant", standard.hotMerchantShare()),
                shape.share("hot_product", standard.hotProductShare()),
                minLines,
                shape.count("max_lines", Math.max(minLines, standard.maxLines())),
                shape.count("page_size", standard.pageSize())));
    }

    private static KeyMisuse keys(YamlValue value) {
        Fields keys = Fields.of(value, "replayed", "conflicting", "racing");
        return new KeyMisuse(keys.share("replayed", 0), keys.share("conflicting", 0), keys.share("racing", 0));
    }
}
