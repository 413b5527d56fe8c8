package dev.tallowpay.store.state;

import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The checksum of every entry that was applied, for good, since a witness may name any. No sample of them would do: see
 * journal/marks-and-the-token-floor.md. They lie in the table, in pages.
 */
final class EntryChecksums {
    private static final int PER_PAGE = 256;

    /** A minute's worth at full load. */
    private static final int PAGES_IN_MEMORY = 256;

    private final Table table;
    private final Map<Long, byte[]> recent = new ConcurrentHashMap<>();
    private byte[] open;
    private long savedPage;
    private volatile long lastIndex;

    EntryChecksums(Table table, long appliedIndex) {
        this.table = table;
        savedPage = appliedIndex / PER_PAGE;
        open = Objects.requireNonNullElse(table.database().get(key(savedPage)), emptyPage());
        recent.put(savedPage, open);
        lastIndex = appliedIndex;
    }

    void add(long index, int checksum) {
        if (index / PER_PAGE != lastIndex / PER_PAGE) {
            writeOpenPage();
            open = emptyPage();
            recent.put(index / PER_PAGE, open);
        }
        ByteBuffer.wrap(open).putInt(offset(index), checksum);
        lastIndex = index;
    }

    /** Call as a flush begins. The one before it has then ended. */
    void save() {
        writeOpenPage();
        recent.keySet().removeIf(page -> page < savedPage - PAGES_IN_MEMORY);
        savedPage = lastIndex / PER_PAGE;
    }

    /** For any thread. See {@link StateMachine#checksumOf}. */
    OptionalInt of(long index) {
        return of(index, this::page);
    }

    /** For the applying thread. It reads the table as any query does, so a page that cannot be read is not taken for a missing one. */
    OptionalInt forAQuery(long index) {
        return of(index, number -> {
            byte[] page = recent.get(number);
            return page != null ? page : table.get(key(number));
        });
    }

    private OptionalInt of(long index, LongFunction<byte @Nullable []> pages) {
        if (index > lastIndex) {
            return OptionalInt.empty();
        }
        byte[] page = pages.apply(index / PER_PAGE);
        return page == null
                ? OptionalInt.empty()
                : OptionalInt.of(ByteBuffer.wrap(page).getInt(offset(index)));
    }

    private byte @Nullable [] page(long number) {
        try {
            // A read within the map's own lock would hold up the applying thread.
            byte[] page = recent.get(number);
            byte[] fetched = page == null ? table.database().fetch(key(number)) : null;
            return fetched == null ? page : recent.computeIfAbsent(number, _ -> fetched);
        } catch (StorageException forTheScrubToFind) {
            return null;
        }
    }

    private void writeOpenPage() {
        table.put(key(lastIndex / PER_PAGE), open.clone());
    }

    private static byte[] emptyPage() {
        return new byte[PER_PAGE * Integer.BYTES];
    }

    private static byte[] key(long page) {
        return StorageKeys.chunk(StorageKeys.ENTRY_CHECKSUMS, page);
    }

    private static int offset(long index) {
        return (int) (index % PER_PAGE) * Integer.BYTES;
    }
}
