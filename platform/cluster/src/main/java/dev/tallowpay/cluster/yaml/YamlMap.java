package dev.tallowpay.cluster.yaml;

import dev.tallowpay.cluster.error.InputException;
import java.util.Map;
import java.util.Optional;

/** A mapping with no unknown or repeated key. */
public final class YamlMap {
    private final YamlValue self;
    private final Map<String, YamlValue> entries;

    YamlMap(YamlValue self, Map<String, YamlValue> entries) {
        this.self = self;
        this.entries = entries;
    }

    public YamlValue required(String key) {
        return optional(key).orElseThrow(() -> error("'" + key + "' is missing"));
    }

    public Optional<YamlValue> optional(String key) {
        return Optional.ofNullable(entries.get(key));
    }

    public boolean has(String key) {
        return entries.containsKey(key);
    }

    /** A mistake in the mapping as a whole, reported at its first line. */
    public InputException error(String cause) {
        return self.error(cause);
    }
}
