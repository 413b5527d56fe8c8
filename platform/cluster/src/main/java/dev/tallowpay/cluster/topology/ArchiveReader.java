package dev.tallowpay.cluster.topology;

import dev.tallowpay.archive.ArchiveLocation;
import dev.tallowpay.cluster.yaml.YamlMap;
import dev.tallowpay.cluster.yaml.YamlValue;
import dev.tallowpay.store.archive.ArchiveSettings;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a topology's {@code archive}, which may be just its url, or {@code none}. */
final class ArchiveReader {
    private ArchiveReader() {}

    static Optional<ArchiveSettings> read(YamlValue value) {
        return !value.isMap() && value.asString().equalsIgnoreCase("none")
                ? Optional.empty()
                : Optional.of(settings(value));
    }

    private static ArchiveSettings settings(YamlValue value) {
        try {
            if (!value.isMap()) {
                return new ArchiveSettings(
                        new ArchiveLocation(value.asString(), null, null, null),
                        ArchiveSettings.DEFAULT_KEEP_LOCAL_MIB);
            }
            YamlMap keys = value.asMap("url", "region", "endpoint", "credentials_file", "keep_local_mib", "keep_days");
            return new ArchiveSettings(
                    new ArchiveLocation(
                            keys.required("url").asString(),
                            text(keys, "region"),
                            text(keys, "endpoint"),
                            text(keys, "credentials_file")),
                    keys.optional("keep_local_mib")
                            .map(mib -> mib.asInt(0, Integer.MAX_VALUE))
                            .orElse(ArchiveSettings.DEFAULT_KEEP_LOCAL_MIB),
                    keys.optional("keep_days")
                            .map(days -> days.asInt(1, 36_500))
                            .orElse(ArchiveSettings.DEFAULT_KEEP_DAYS));
        } catch (IllegalArgumentException e) {
            throw value.error(String.valueOf(e.getMessage()));
        }
    }

    private static @Nullable String text(YamlMap keys, String key) {
        return keys.optional(key).map(YamlValue::asString).orElse(null);
    }
}
