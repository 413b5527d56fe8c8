package dev.tallowpay.cluster.cut;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.cut.OrderRepair;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.Optional;

/** A file with a line of JSON for each step of an order that a party goes on without. docs/disasters.md describes the fields. */
final class UnsettledOrders implements Closeable {
    private final Path dir;
    private final Path draft;
    private final Writer out;
    private final OrderNames orders;
    private long lines;

    /** @param dir the cluster's folder */
    UnsettledOrders(Path dir, OrderNames orders) throws IOException {
        this.dir = dir;
        this.orders = orders;
        draft = Files.createTempFile(dir, "unsettled-", "");
        out = Files.newBufferedWriter(draft);
    }

    void add(OrderRepair repair, OrderEntry lost) throws IOException {
        write(repair, lost, "");
    }

    /** For a step that is back without it. */
    void addKeyOf(OrderRepair repair, OrderEntry restored) throws IOException {
        write(repair, restored, "_key");
    }

    private void write(OrderRepair repair, OrderEntry lost, String suffix) throws IOException {
        Entry entry = lost.getEntry();
        lines++;
        out.write(AbandonedLines.spell(JsonNodeFactory.instance
                .objectNode()
                .put("time", Instant.ofEpochMilli(entry.getTimeMs()).toString())
                .put("owner", Names.subject(lost.getOwner()))
                .put("kind", entry.getKind().name().toLowerCase(Locale.ROOT) + suffix)
                .put("order_id", orders.of(repair.merchant(), repair.id()))
                .put("change", entry.getChange() + entry.getHeldChange())));
    }

    /** Makes the file durable, unless it is empty, and returns a sentence about it. */
    Optional<String> publish() throws IOException {
        out.close();
        return lines == 0
                ? Optional.empty()
                : Optional.of(
                        "Entries of orders that one party has, and another goes on without: %s. They are listed in %s."
                                .formatted(lines, AbandonedWrites.publish(dir, draft, "orders")));
    }

    @Override
    public void close() throws IOException {
        out.close();
        Files.deleteIfExists(draft);
    }
}
