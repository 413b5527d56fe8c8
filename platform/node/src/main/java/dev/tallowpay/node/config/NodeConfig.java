package dev.tallowpay.node.config;

import dev.tallowpay.control.node.Contact;
import dev.tallowpay.control.wire.Endpoint;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node starts from, besides its view. Its launcher writes it; people do not edit it.
 *
 * @param id its number in the view
 * @param views the {@link dev.tallowpay.node.control.ViewFolder}
 * @param dataDir where a replica keeps its data
 * @param publicAdmin whether the admin port listens on the node's own address in place of loopback
 * @param beat the length of the cluster's {@link dev.tallowpay.rpc.Beat}, or zero
 */
public record NodeConfig(
        int id,
        String name,
        String host,
        Path views,
        Path dataDir,
        LinkConfig link,
        boolean publicAdmin,
        double retryShare,
        Duration turnPause,
        Duration beat,
        Optional<PendingEdit> edit) {
    private static final String EDIT = "edit.";
    private static final String EDITED_SPEC = "edited.spec";
    private static final String MOVED = "moved.";

    public String format() {
        Properties keys = new Properties();
        keys.setProperty("id", Integer.toString(id));
        keys.setProperty("name", name);
        keys.setProperty("host", host);
        keys.setProperty("views", views.toString());
        keys.setProperty("data", dataDir.toString());
        keys.setProperty("admin.public", Boolean.toString(publicAdmin));
        keys.setProperty("retry.share", Double.toString(retryShare));
        keys.setProperty("turn.pause.nanos", Long.toString(turnPause.toNanos()));
        keys.setProperty("beat.nanos", Long.toString(beat.toNanos()));
        keys.setProperty("address", link.address());
        keys.setProperty("link.key", link.keyFile().toString());
        keys.setProperty(
                "join",
                link.contact().join().stream()
                        .map(member -> member.getAddress() + ":" + member.getPort())
                        .collect(Collectors.joining(" ")));
        link.contact().addresses().forEach((moved, address) -> keys.setProperty(MOVED + moved, address));
        edit.ifPresent(pending -> {
            keys.setProperty(EDITED_SPEC, Long.toString(pending.specVersion()));
            pending.settings().toMap().forEach((key, value) -> keys.setProperty(EDIT + key, value));
        });
        Tls tls = link.tls();
        if (tls != null) {
            keys.setProperty("tls.authority", tls.authority().toString());
            put(keys, "tls.link", tls.link());
            put(keys, "tls.gateway", tls.gateway());
        }
        StringWriter text = new StringWriter();
        try {
            keys.store(text, "Written at every start");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    public static NodeConfig read(Path file) throws IOException {
        return read(file, Path.of(""));
    }

    /** For a process that does not run in its cluster's folder. */
    public static NodeConfig read(Path file, Path folder) throws IOException {
        Properties keys = new Properties();
        try (Reader text = Files.newBufferedReader(file)) {
            keys.load(text);
        }
        Tls tls = keys.containsKey("tls.authority")
                ? new Tls(
                        Path.of(get(keys, "tls.authority")), keyFiles(keys, "tls.link"), keyFiles(keys, "tls.gateway"))
                : null;
        return new NodeConfig(
                Integer.parseInt(get(keys, "id")),
                get(keys, "name"),
                get(keys, "host"),
                folder.resolve(get(keys, "views")),
                folder.resolve(get(keys, "data")),
                new LinkConfig(get(keys, "address"), folder.resolve(get(keys, "link.key")), contact(keys), tls),
                Boolean.parseBoolean(get(keys, "admin.public")),
                Double.parseDouble(get(keys, "retry.share")),
                Duration.ofNanos(Long.parseLong(get(keys, "turn.pause.nanos"))),
                Duration.ofNanos(Long.parseLong(keys.getProperty("beat.nanos", "0"))),
                Optional.ofNullable(keys.getProperty(EDITED_SPEC))
                        .map(version ->
                                new PendingEdit(Long.parseLong(version), SharedSettings.of(under(keys, EDIT)))));
    }

    private static Contact contact(Properties keys) {
        return new Contact(
                Stream.of(get(keys, "join").split(" ", -1))
                        .filter(member -> !member.isEmpty())
                        .map(NodeConfig::endpoint)
                        .toList(),
                under(keys, MOVED));
    }

    private static Map<String, String> under(Properties keys, String prefix) {
        return keys.stringPropertyNames().stream()
                .filter(key -> key.startsWith(prefix))
                .collect(Collectors.toMap(key -> key.substring(prefix.length()), key -> get(keys, key)));
    }

    private static Endpoint endpoint(String text) {
        int colon = text.lastIndexOf(':');
        return Endpoint.newBuilder()
                .setAddress(text.substring(0, colon))
                .setPort(Integer.parseInt(text.substring(colon + 1)))
                .build();
    }

    private static void put(Properties keys, String prefix, KeyFiles files) {
        keys.setProperty(prefix + ".certificate", files.certificate().toString());
        keys.setProperty(prefix + ".key", files.key().toString());
    }

    private static KeyFiles keyFiles(Properties keys, String prefix) {
        return new KeyFiles(Path.of(get(keys, prefix + ".certificate")), Path.of(get(keys, prefix + ".key")));
    }

    private static String get(Properties keys, String key) {
        return Objects.requireNonNull(keys.getProperty(key), () -> "the configuration lacks " + key);
    }
}
