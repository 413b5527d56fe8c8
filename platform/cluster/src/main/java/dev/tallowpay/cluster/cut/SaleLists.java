package dev.tallowpay.cluster.cut;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.cut.Sales;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** The {@link SaleLines} that the groups of a cut have written, by group. */
record SaleLists(Cut cut, Map<Integer, Sales> parts) implements SaleLines.Lists {
    /** So many take at most 40 MB of heap. */
    private static final int PASS_BYTES = 8 << 20;

    static SaleLists of(Cut cut, String command, String... details) throws IOException {
        return new SaleLists(cut, Shards.each(cut.groups(), group -> {
            Sales sales = Sales.getDefaultInstance();
            while (!sales.getFinished()) {
                sales = Sales.parseFrom(cut.confront(group, command, details));
            }
            return sales;
        }));
    }

    boolean anyInTransit() {
        return parts.values().stream().anyMatch(Sales::getInTransit);
    }

    long passes() {
        return Math.ceilDiv(
                parts.values().stream().mapToLong(Sales::getListBytes).sum(), PASS_BYTES);
    }

    @Override
    public void read(Consumer<ByteBuffer> chunks) throws IOException {
        readFiles(SaleLines.FILE, Sales::getListBytes, chunks::accept);
    }

    /** Writes the entries of all listed orders to a new file, since they may not fit in memory. */
    void copyEntriesTo(Path target) throws IOException {
        try (FileChannel file = FileChannel.open(target, CREATE, TRUNCATE_EXISTING, WRITE)) {
            readFiles(SaleLines.ENTRIES_FILE, Sales::getHeldBytes, chunk -> {
                while (chunk.hasRemaining()) {
                    file.write(chunk);
                }
            });
        }
    }

    private interface Chunks {
        void take(ByteBuffer chunk) throws IOException;
    }

    private void readFiles(String name, ToLongFunction<Sales> bytes, Chunks chunks) throws IOException {
        for (Map.Entry<Integer, Sales> part : parts.entrySet()) {
            try (ConsoleClient console = cut.connect(part.getKey())) {
                for (long offset = 0; offset < bytes.applyAsLong(part.getValue()); ) {
                    ByteBuffer chunk = cut.read(console, part.getKey(), name, offset);
                    offset += chunk.remaining();
                    chunks.take(chunk);
                }
            }
        }
    }
}
