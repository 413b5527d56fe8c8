package dev.tallowpay.store.model;

import static dev.tallowpay.store.model.Names.serial;
import static dev.tallowpay.store.model.Names.subject;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.v4.Block;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.SectionDirectory;
import dev.tallowpay.store.api.v4.SettledKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/** The bytes of a section, as every replica must write them. */
public final class Sections {
    static final int BLOCK_BYTES = 16 << 10;

    /** The directory is at its end. */
    public record Section(ByteString bytes, int directoryBytes) {}

    private final long baseMs;
    private final SectionDirectory.Builder directory;
    private ByteString written = ByteString.EMPTY;
    private Block.Builder block = Block.newBuilder();

    /** Of the entries and keys in the block, without what frames them. */
    private int filled;

    private Sections(int slot, int firstBlock, long baseMs) {
        this.baseMs = baseMs;
        directory = SectionDirectory.newBuilder().setSlot(slot).setFirstBlock(firstBlock);
    }

    /** The owners may come in any order, each once. */
    public static Section write(int slot, int firstBlock, long baseMs, List<OwnerHistory> owners) {
        Sections section = new Sections(slot, firstBlock, baseMs);
        owners.stream()
                .sorted(Comparator.comparing(history -> subject(history.getOwner()), Names.BY_UTF8))
                .forEach(section::add);
        section.closeBlock();
        ByteString directory = section.directory.build().toByteString();
        return new Section(section.written.concat(directory), directory.size());
    }

    /** An owner comes once for each block that it is in. */
    public static List<OwnerHistory> read(Section section) throws IOException {
        ByteString bytes = section.bytes();
        SectionDirectory directory =
                SectionDirectory.parseFrom(bytes.substring(bytes.size() - section.directoryBytes()));
        List<OwnerHistory> owners = new ArrayList<>();
        for (int i = 0, at = 0; i < directory.getBlockBytesCount(); at += directory.getBlockBytes(i++)) {
            ByteString stored = bytes.substring(at, at + directory.getBlockBytes(i));
            ByteString body = stored.substring(0, stored.size() - Integer.BYTES);
            if (!withChecksum(body, directory.getSlot(), directory.getFirstBlock() + i)
                    .equals(stored)) {
                throw new IOException("block " + i + " fails its checksum");
            }
            Block block = Block.parseFrom(body);
            for (OwnerHistory history : block.getOwnersList()) {
                OwnerHistory.Builder whole = history.toBuilder();
                whole.getEntriesBuilderList().forEach(entry -> expand(entry, block.getBaseMs()));
                owners.add(whole.build());
            }
        }
        return owners;
    }

    private void add(OwnerHistory history) {
        for (int i = 0; i < history.getEntriesCount(); i++) {
            Entry entry = shorten(history.getEntries(i));
            OwnerHistory.Builder part = partFor(history.getOwner());
            if (part.getEntriesCount() == 0) {
                part.setFirstSequence(history.getFirstSequence() + i);
            }
            part.addEntries(entry);
            filled += entry.getSerializedSize();
        }
        for (SettledKey key : history.getKeysList()) {
            partFor(history.getOwner()).addKeys(key);
            filled += key.getSerializedSize();
        }
    }

    private OwnerHistory.Builder partFor(Party owner) {
        if (filled >= BLOCK_BYTES) {
            closeBlock();
        }
        int last = block.getOwnersCount() - 1;
        return last >= 0 && block.getOwnersBuilder(last).getOwner().equals(owner)
                ? block.getOwnersBuilder(last)
                : block.addOwnersBuilder().setOwner(owner);
    }

    private void closeBlock() {
        if (block.getOwnersCount() > 0) {
            ByteString stored = withChecksum(
                    block.setBaseMs(baseMs).build().toByteString(),
                    directory.getSlot(),
                    directory.getFirstBlock() + directory.getBlockBytesCount());
            written = written.concat(stored);
            directory.addBlockBytes(stored.size());
            block = Block.newBuilder();
            filled = 0;
        }
    }

    private Entry shorten(Entry entry) {
        Entry.Builder stored = entry.toBuilder().setTimeMs(entry.getTimeMs() - baseMs);
        if (entry.hasKey() && entry.getSerial().equals(serial(entry.getKey().getText()))) {
            stored.clearSerial();
        }
        return stored.build();
    }

    private static void expand(Entry.Builder entry, long baseMs) {
        entry.setTimeMs(entry.getTimeMs() + baseMs);
        if (entry.hasKey() && entry.getSerial().isEmpty()) {
            entry.setSerial(serial(entry.getKey().getText()));
        }
    }

    private static ByteString withChecksum(ByteString block, int slot, int number) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(slot)
                .putInt(number)
                .flip());
        checksum.update(block.asReadOnlyByteBuffer());
        return block.concat(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) checksum.getValue())
                .flip()));
    }
}
