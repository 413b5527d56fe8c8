package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.harness.load.Client;
import dev.tallowpay.harness.load.Link;
import dev.tallowpay.harness.load.Patience;
import dev.tallowpay.harness.load.Population;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the {@code populations} section. */
final class PopulationReader {
    private static final int DEFAULT_DEVICES = 100_000;

    private PopulationReader() {}

    /** Without the section there is one population, of our own clients. */
    static Map<String, Population> read(YamlMap root) {
        Map<String, Population> populations = new LinkedHashMap<>();
        root.optional("populations")
                .map(YamlValue::asEntries)
                .orElse(Map.of())
                .forEach((name, value) -> populations.put(name, population(name, value)));
        return populations.isEmpty() ? Map.of("shoppers", Population.ours("shoppers", DEFAULT_DEVICES)) : populations;
    }

    private static Population population(String name, YamlValue value) {
        Fields fields = Fields.of(
                value,
                "devices",
                "patience",
                "deadline",
                "own_connection",
                "foreign",
                "latency",
                "read_bytes_per_s",
                "clock_offset",
                "wrong_clocks",
                "sticky",
                "round_robin");
        if (fields.map().has("foreign") && fields.map().has("own_connection")) {
            throw fields.map().required("own_connection").error("only our own client can have one; see 'reconnects'");
        }
        if (fields.map().has("wrong_clocks") && !fields.map().has("clock_offset")) {
            throw fields.map().required("wrong_clocks").error("say with 'clock_offset' how wrong they may be");
        }
        return fields.build(() -> new Population(
                name,
                fields.count("devices", DEFAULT_DEVICES),
                fields.map()
                        .optional("patience")
                        .map(PopulationReader::patience)
                        .orElse(Population.DEFAULT_PATIENCE),
                fields.time("deadline", Population.DEFAULT_DEADLINE),
                fields.map()
                        .optional("foreign")
                        .map(PopulationReader::foreign)
                        .orElseGet(() -> new Client.Ours(fields.flag("own_connection", false))),
                new Link(
                        fields.time("latency", Link.IDEAL.latency()),
                        fields.count("read_bytes_per_s", Link.IDEAL.readBytesPerSecond()),
                        fields.time("clock_offset", Link.IDEAL.clockOffset()),
                        fields.share("wrong_clocks", Link.IDEAL.wrongClocksShare()),
                        fields.flag("sticky", Link.IDEAL.sticky()),
                        fields.flag("round_robin", Link.IDEAL.roundRobin()))));
    }

    private static Patience patience(YamlValue value) {
        if (!value.isMap()) {
            return Patience.of(value.asDuration());
        }
        YamlMap range = value.asMap("from", "to");
        return new Patience(
                range.required("from").asDuration(), range.required("to").asDuration());
    }

    private static Client foreign(YamlValue value) {
        Fields client = Fields.of(
                value,
                "retry_after",
                "jitter",
                "obeys_hints",
                "sends_deadline",
                "marks_retries",
                "dates_calls",
                "reconnects",
                "submits_twice",
                "pays_again",
                "polls_unknown");
        List<YamlValue> waits = client.map().required("retry_after").asList();
        return client.build(() -> new Client.Foreign(
                waits.stream().map(YamlValue::asDuration).toList(),
                client.share("jitter", 0),
                client.flag("obeys_hints", false),
                client.flag("sends_deadline", false),
                client.flag("marks_retries", false),
                client.flag("dates_calls", false),
                client.flag("reconnects", false),
                client.share("submits_twice", 0),
                client.share("pays_again", 0),
                client.flag("polls_unknown", false)));
    }
}
