package dev.tallowpay.store.rows;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.tallowpay.store.table.Overlay;
import dev.tallowpay.store.table.StorageException;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import dev.tallowpay.store.table.WriteBuffer.Write;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Accounts that were flushed many to a row and in no order, which takes a fraction of what a row for each does. A page is newer
 * than the accounts' rows and than the pages before it. Only a start reads them, and a flush of rows deletes them all. See
 * journal/account-pages.md.
 *
 * <pre>
 * page    = account*
 * account = slot:2 shared:1 rest:1 bytes amount held sequence
 * </pre>
 *
 * A subject begins with so many bytes of the one before it. The numbers are protobuf's, and the amount is signed.
 */
final class AccountPages {
    private static final int ACCOUNTS = 512;
    private static final int USUAL_BYTES = 24 * ACCOUNTS;
    private static final byte[] NOBODY = new byte[StorageKeys.SUBJECT_AT];

    /** It is made only as it is written, so that a flush has one at a time on the heap. */
    private record Page(long number, Cells cells, CellSet among, int firstCell) implements Write {
        @Override
        public byte[] key() {
            return keyOf(number);
        }

        @Override
        public byte[] value() {
            ByteArrayOutputStream page = new ByteArrayOutputStream(USUAL_BYTES);
            CodedOutputStream out = CodedOutputStream.newInstance(page);
            byte[] before = NOBODY;
            try {
                for (int n = 0, cell = firstCell; n < ACCOUNTS && cell != Cells.NONE; n++) {
                    byte[] owner = cells.owner(cell);
                    writeOwner(out, owner, before);
                    out.writeSInt64NoTag(cells.amount(cell));
                    out.writeUInt64NoTag(cells.held(cell));
                    out.writeUInt64NoTag(cells.sequence(cell));
                    before = owner;
                    cell = among.next(cell + 1);
                }
                out.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return page.toByteArray();
        }
    }

    private final Table table;
    private long count;

    AccountPages(Table table) {
        this.table = table;
    }

    boolean exist() {
        return count > 0;
    }

    /** At least as many as they hold. */
    long accounts() {
        return count * ACCOUNTS;
    }

    /** The next pages, for a flush. The cells and their set must stay as they are until it has ended. */
    Overlay.Layer add(Cells cells, CellSet accounts) {
        long first = count + 1;
        count += Math.ceilDiv(accounts.size(), ACCOUNTS);
        return (bucket, visitor) -> {
            int cell = bucket == StorageKeys.bucket(StorageKeys.ACCOUNT_PAGES) ? accounts.next(0) : Cells.NONE;
            for (int n = 0; cell != Cells.NONE; n++, cell = accounts.next(cell + 1)) {
                if (n % ACCOUNTS == 0) {
                    visitor.accept(new Page(first + n / ACCOUNTS, cells, accounts, cell));
                }
            }
        };
    }

    void deleteAll() {
        for (; count > 0; count--) {
            table.delete(keyOf(count));
        }
    }

    /** Gives the owners' keys and the balances of each stored page, oldest first. Call it once, at the start. */
    void load(BiConsumer<List<byte[]>, List<Balance>> visitor) {
        table.database().scanValues(StorageKeys.ACCOUNT_PAGES, page -> {
            count++;
            List<byte[]> owners = new ArrayList<>(ACCOUNTS);
            List<Balance> balances = new ArrayList<>(ACCOUNTS);
            try {
                for (CodedInputStream in = CodedInputStream.newInstance(page); !in.isAtEnd(); ) {
                    owners.add(readOwner(in, owners.isEmpty() ? NOBODY : owners.getLast()));
                    balances.add(new Balance(in.readSInt64(), 0, in.readUInt64(), in.readUInt64()));
                }
            } catch (IOException e) {
                throw new StorageException("damaged page of accounts", e);
            }
            visitor.accept(owners, balances);
            return true;
        });
    }

    private static void writeOwner(CodedOutputStream out, byte[] owner, byte[] before) throws IOException {
        int from = StorageKeys.SUBJECT_AT;
        while (from < owner.length && from < before.length && owner[from] == before[from]) {
            from++;
        }
        out.writeRawByte(owner[0]);
        out.writeRawByte(owner[1]);
        out.writeRawByte(from - StorageKeys.SUBJECT_AT);
        out.writeRawByte(owner.length - from);
        out.writeRawBytes(owner, from, owner.length - from);
    }

    private static byte[] readOwner(CodedInputStream in, byte[] before) throws IOException {
        byte high = in.readRawByte();
        byte low = in.readRawByte();
        int from = StorageKeys.SUBJECT_AT + Byte.toUnsignedInt(in.readRawByte());
        byte[] owner = Arrays.copyOf(before, from + Byte.toUnsignedInt(in.readRawByte()));
        owner[0] = high;
        owner[1] = low;
        owner[StorageKeys.SUBJECT_AT - 1] = (byte) (owner.length - StorageKeys.SUBJECT_AT);
        for (int at = from; at < owner.length; at++) {
            owner[at] = in.readRawByte();
        }
        return owner;
    }

    private static byte[] keyOf(long number) {
        return StorageKeys.chunk(StorageKeys.ACCOUNT_PAGES, number);
    }
}
