package dev.tallowpay.cluster.topology;

import dev.tallowpay.cluster.error.InputException;
import dev.tallowpay.cluster.yaml.Yaml;
import dev.tallowpay.cluster.yaml.YamlValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/** A topology as it was written, for checks that depend on the cluster and must still name a line. */
public record TopologySource(Path file, YamlValue document) {
    /** Reads a shipped topology by its name, or else a file. */
    public static TopologySource read(String nameOrFile) {
        if (Topology.SHIPPED.contains(nameOrFile)) {
            String file = nameOrFile + ".yaml";
            try (InputStream in = TopologySource.class.getResourceAsStream("/topologies/" + file)) {
                return new TopologySource(Path.of(file), Yaml.read(file, Objects.requireNonNull(in)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        Path file = Path.of(nameOrFile);
        if (!Files.exists(file)) {
            throw new InputException("topology '" + nameOrFile + "' is neither a file nor one of "
                    + String.join(", ", Topology.SHIPPED));
        }
        return new TopologySource(file, Yaml.read(file));
    }

    public Topology topology() {
        return TopologyReader.read(this, Runtime.getRuntime().availableProcessors());
    }

    public boolean has(String key) {
        return value(key).isPresent();
    }

    /** At the line of this top-level key, or else the first. */
    public InputException error(String key, String cause) {
        return value(key).orElse(document).error(cause);
    }

    private Optional<YamlValue> value(String key) {
        return Optional.ofNullable(document.asEntries().get(key));
    }
}
