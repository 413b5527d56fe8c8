package dev.tallowpay.harness.scenario;

import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** A mapping whose values are mostly optional, each read with its default. */
record Fields(YamlMap map) {
    static Fields of(YamlValue value, String... keys) {
        return new Fields(value.asMap(keys));
    }

    /** A single value may stand for a list of one. */
    static List<YamlValue> oneOrMore(YamlValue value) {
        if (value.isList() && value.asList().isEmpty()) {
            throw value.error("the list is empty");
        }
        return value.isList() ? value.asList() : List.of(value);
    }

    boolean flag(String key, boolean standard) {
        return map.optional(key).map(YamlValue::asBoolean).orElse(standard);
    }

    int count(String key, int standard) {
        return map.optional(key).map(value -> value.asInt(0, Integer.MAX_VALUE)).orElse(standard);
    }

    long amount(String key, long standard) {
        return map.optional(key).map(value -> value.asLong(0, Long.MAX_VALUE)).orElse(standard);
    }

    double share(String key, double standard) {
        return map.optional(key).map(YamlValue::asShare).orElse(standard);
    }

    double number(String key, double max, double standard) {
        return map.optional(key).map(value -> value.asDouble(0, max)).orElse(standard);
    }

    Duration time(String key, Duration standard) {
        return map.optional(key).map(YamlValue::asDuration).orElse(standard);
    }

    /** Builds a record that checks its own arguments, and puts this mapping's line on its complaint. */
    <T> T build(Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (IllegalArgumentException e) {
            throw map.error(String.valueOf(e.getMessage()));
        }
    }
}
