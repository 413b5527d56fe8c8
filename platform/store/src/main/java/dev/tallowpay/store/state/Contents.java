package dev.tallowpay.store.state;

import static dev.tallowpay.store.digest.wire.Digest.Part.BALANCES;
import static dev.tallowpay.store.digest.wire.Digest.Part.FEEDS;
import static dev.tallowpay.store.digest.wire.Digest.Part.KEYS;
import static dev.tallowpay.store.digest.wire.Digest.Part.ROWS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.digest.Sums;
import dev.tallowpay.store.state.records.ChunkRecord;
import dev.tallowpay.store.state.records.FeedRecord;
import dev.tallowpay.store.state.records.HeadRecord;
import dev.tallowpay.store.state.records.KeyRecord;
import dev.tallowpay.store.state.records.RowRecord;
import dev.tallowpay.store.state.records.RowsRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Takes stored records apart into what owners have: totals, feeds' entries, once-keys and rows. Replicas keep the same of
 * those in different ways: in a head or beside it, in chunks cut anywhere, and in the table or the journal.
 */
final class Contents {
    private final Sums sums;
    private final Origins origins;
    private final Hasher hasher;
    private final FieldWriter writer = new FieldWriter();

    Contents(Sums sums, Origins origins, Hasher hasher) {
        this.sums = sums;
        this.origins = origins;
        this.hasher = hasher;
    }

    /** One of the table's keys that belongs to an owner. */
    void addStored(Table table, byte[] key, byte[] value) {
        try {
            if (StorageKeys.isHead(key)) {
                addHead(key, HeadRecord.parseFrom(value));
            } else if (StorageKeys.isRow(key)) {
                RowRecord row = RowRecord.parseFrom(value);
                sums.add(ROWS, key, row.getNumber(), row.getValue());
            } else if (!StorageKeys.isOnceKey(key)) {
                byte[] feed = Arrays.copyOf(key, key.length - Long.BYTES);
                addEntries(feed, ChunkRecord.parseFrom(value), StorageKeys.lastPositionOf(key));
            } else if (!StorageKeys.isSharedReads(key)) {
                addKey(table, key, KeyRecord.parseFrom(value));
            }
        } catch (InvalidProtocolBufferException e) {
            // Its checksum holds, so only a comparison can find it.
            sums.add(ROWS, key, 0, UnsafeByteOperations.unsafeWrap(value));
        }
    }

    /** An account's latest fact, as the index has it. It supersedes what format 1 left in the head. */
    void addBalance(Table table, long hash, long position, Fact fact) {
        for (byte[] name : fact.owners()) {
            byte[] key = StorageKeys.owner(name);
            Standing standing = fact.standingOf(name);
            if (standing != null && hasher.of(key, standing.probe()) == hash) {
                if (standing.hasBalance() && origins.counts(key, position)) {
                    sums.add(BALANCES, total(key, Transfers.ACCOUNT), standing.balance());
                    subtractBalanceInHead(table, key);
                }
                return;
            }
        }
    }

    /** Hashes and positions are this replica's own, so each is taken off again for the payment that it should point to. */
    void addIndexedKey(long hash, long position) {
        sums.add(KEYS, bytesOf(hash), position);
    }

    void addFact(Fact fact, long position) {
        for (Fact side : fact.sides()) {
            byte[] owner = StorageKeys.owner(side.subject());
            boolean counts = origins.counts(owner, position);
            if (counts && side.hasEntry()) {
                sums.add(
                        FEEDS,
                        StorageKeys.feed(owner, Transfers.ACCOUNT),
                        Objects.requireNonNull(side.standingOf(side.subject())).length(),
                        side.entryOf(side.subject(), writer));
            }
            if (side instanceof Payment payment && payment.debit() != null) {
                FlatKey once = payment.debit().once();
                byte[] key = StorageKeys.onceKey(owner, once.key());
                sums.subtract(KEYS, bytesOf(hasher.of(key, 0)), position);
                if (counts) {
                    addKey(
                            key,
                            UnsafeByteOperations.unsafeWrap(once.fingerprint()),
                            Decision.newBuilder()
                                    .setState(Decision.State.APPLIED)
                                    .setRequestIdBytes(UnsafeByteOperations.unsafeWrap(once.requestId())));
                }
            }
        }
    }

    private void subtractBalanceInHead(Table table, byte[] key) {
        if (origins.accountsInHeads()) {
            HeadRecord head = Records.parse(HeadRecord.parser(), table, key);
            if ((head.getTotalsPresent() & 1) != 0) {
                sums.subtract(BALANCES, total(key, Transfers.ACCOUNT), head.getTotals(Transfers.ACCOUNT));
            }
        }
    }

    private void addHead(byte[] key, HeadRecord head) throws InvalidProtocolBufferException {
        for (int number = 0; number < head.getTotalsCount(); number++) {
            if ((head.getTotalsPresent() & (1 << number)) != 0) {
                sums.add(BALANCES, total(key, number), head.getTotals(number));
            }
        }
        for (int number = 0; number < head.getFeedsCount(); number++) {
            FeedRecord feed = head.getFeeds(number);
            addEntries(StorageKeys.feed(key, number), ChunkRecord.parseFrom(feed.getNewest()), feed.getLength());
        }
        for (ByteString packed : RowsRecord.parseFrom(head.getRows()).getRowsList()) {
            Row row = Row.parseFrom(packed);
            sums.add(ROWS, StorageKeys.row(key, row.getName()), row.getNumber(), row.getValue());
        }
    }

    private void addEntries(byte[] feed, ChunkRecord chunk, long lastPosition) {
        long position = lastPosition - chunk.getEntriesCount();
        for (ByteString entry : chunk.getEntriesList()) {
            sums.add(FEEDS, feed, ++position, entry);
        }
    }

    /** When it expires is left out, since release 0.4.0 did not store that. */
    private void addKey(Table table, byte[] key, KeyRecord record) throws InvalidProtocolBufferException {
        Decision.Builder decision = Decision.parseFrom(record.getDecision()).toBuilder();
        byte[] reads = record.getSharedReads().isEmpty()
                ? null
                : table.get(record.getSharedReads().toByteArray());
        addKey(key, record.getFingerprint(), reads == null ? decision : decision.mergeFrom(reads));
    }

    private void addKey(byte[] key, ByteString fingerprint, Decision.Builder decision) {
        sums.add(KEYS, key, 0, fingerprint, decision.build().toByteString());
    }

    private static byte[] total(byte[] owner, int number) {
        return StorageKeys.feed(owner, number);
    }

    private static byte[] bytesOf(long hash) {
        return ByteBuffer.allocate(Long.BYTES).putLong(hash).array();
    }
}
