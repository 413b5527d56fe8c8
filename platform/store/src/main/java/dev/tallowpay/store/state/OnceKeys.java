package dev.tallowpay.store.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.state.records.ExpiryRecord;
import dev.tallowpay.store.state.records.KeyRecord;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Settled keys and their decisions, in the table unless they are {@link PaidKeys}. A key's record never changes; one that expires is deleted. */
final class OnceKeys {
    static final long RETENTION_MILLIS = Duration.ofHours(24).toMillis();

    /** Keys fall due together at multiples of this, so that few log entries have any to forget. */
    static final long EXPIRY_STEP_MILLIS = 1000;

    private static final Decision MISMATCH =
            Decision.newBuilder().setState(Decision.State.MISMATCH).build();

    private final Table table;
    private final ShardKeyFilter filter;
    private final KeyHashes hashes;
    private final Holdings holdings;
    private final Owners owners;
    private final PaidKeys paid;
    private final OldSpellings spellings;
    private final SharedReads shared;
    private final Feed expiries;
    private final StateMetrics metrics;

    /** No key is due before this. It only saves reading the feed, so replicas need not agree on it. */
    private long nextDueMillis;

    OnceKeys(
            Storage storage,
            Holdings holdings,
            ShardFeeds feeds,
            Owners owners,
            PaidKeys paid,
            OldSpellings spellings,
            StateMetrics metrics) {
        this.owners = owners;
        this.paid = paid;
        this.spellings = spellings;
        this.holdings = holdings;
        this.table = storage.table();
        this.shared = new SharedReads(table);
        this.metrics = metrics;
        this.filter = storage.tableFilter();
        this.hashes = storage.keyHashes();
        this.expiries = feeds.open(StorageKeys.EXPIRIES);
    }

    /** What to answer a transaction that bears this key, or null if the key is open. */
    @Nullable
    Decision replay(Owner owner, OnceKey once) {
        KeyRecord record = find(owner, once.getKey());
        if (record == null) {
            return null;
        }
        Decision first = replayOf(record);
        boolean matches = record.getFingerprint().equals(once.getFingerprint());
        if (!matches && first.getState() != Decision.State.CLOSED) {
            return MISMATCH;
        }
        return record.getSharedReads().isEmpty()
                ? first
                : first.toBuilder()
                        .addAllFound(shared.get(record.getSharedReads()))
                        .build();
    }

    Decision lookUp(Owner owner, String key) {
        KeyRecord record = find(owner, key);
        return record == null ? Decision.getDefaultInstance() : stateOf(record);
    }

    Decision close(Owner owner, KeyRef key) {
        KeyRecord record = find(owner, key.getKey());
        if (record != null) {
            return stateOf(record);
        }
        Decision closed = Decision.newBuilder()
                .setState(Decision.State.CLOSED)
                .setRequestId(key.getRequestId())
                .build();
        store(
                owner,
                StorageKeys.onceKey(owner.key(), key.getKey()),
                KeyRecord.newBuilder().setDecision(closed.toByteString()));
        return closed;
    }

    void settle(Owner owner, OnceKey once, Decision decision, long nowMillis) {
        byte[] key = StorageKeys.onceKey(owner.key(), once.getKey());
        Decision.Builder kept = decision.toBuilder();
        ByteString sharedReads = decision.getFoundCount() == 0 ? ByteString.EMPTY : shared.share(owner.key(), kept);
        KeyRecord.Builder record = KeyRecord.newBuilder()
                .setFingerprint(once.getFingerprint())
                .setDecision(kept.build().toByteString())
                .setSharedReads(sharedReads);
        if (once.getExpires() && decision.getState() == Decision.State.APPLIED) {
            expireLater(key, record, false, nowMillis);
        }
        store(owner, key, record);
    }

    /** Stores what a shipment has among the once-keys. One that expires is kept for a whole day more, in this shard's time. */
    void adopt(byte[] key, ByteString value, long nowMillis) {
        index(key);
        table.put(key, StorageKeys.isSharedReads(key) ? value.toByteArray() : rescheduled(key, value, nowMillis));
    }

    private byte[] rescheduled(byte[] key, ByteString value, long nowMillis) {
        try {
            KeyRecord.Builder record = KeyRecord.parseFrom(value).toBuilder();
            if (record.getDueMillis() != 0) {
                expireLater(key, record, true, nowMillis);
            }
            return record.build().toByteArray();
        } catch (InvalidProtocolBufferException e) {
            // A shipment is taken whole or not at all, and other values are not checked either.
            return value.toByteArray();
        }
    }

    private void expireLater(byte[] key, KeyRecord.Builder record, boolean moved, long nowMillis) {
        long dueMillis = Math.ceilDiv(nowMillis + RETENTION_MILLIS, EXPIRY_STEP_MILLIS) * EXPIRY_STEP_MILLIS;
        record.setDueMillis(dueMillis);
        expiries.append(ExpiryRecord.newBuilder()
                .setDueMillis(dueMillis)
                .setStorageKey(ByteString.copyFrom(key))
                .setSharedReads(record.getSharedReads())
                .setMoved(moved)
                .build()
                .toByteString());
        nextDueMillis = Math.min(nextDueMillis, dueMillis);
    }

    /** Forgets at most one page of the keys that are due, so that no log entry takes long. */
    void forgetDue(long nowMillis) {
        if (nowMillis < nextDueMillis) {
            return;
        }
        long through = expiries.trimmedThrough();
        List<ByteString> oldest = expiries.read(through, StoreLimits.PAGE_ITEMS);
        nextDueMillis = oldest.isEmpty() ? Long.MAX_VALUE : nowMillis;
        for (ByteString entry : oldest) {
            ExpiryRecord expiry = Records.parse(ExpiryRecord.parser(), entry);
            if (expiry.getDueMillis() > nowMillis) {
                nextDueMillis = expiry.getDueMillis();
                break;
            }
            forget(expiry, nowMillis);
            through++;
        }
        expiries.trim(through);
    }

    private void forget(ExpiryRecord expiry, long nowMillis) {
        byte[] key = expiry.getStorageKey().toByteArray();
        if (expiry.getMoved()) {
            KeyRecord record = Records.parse(KeyRecord.parser(), table, key);
            if (record.getDueMillis() != expiry.getDueMillis()) {
                return;
            }
            // Until its slot is here, only its source may change it, and the count of its shared reads.
            if (holdings.placement().shardOfSlot(StorageKeys.slot(key)) < holdings.number()) {
                table.put(key, rescheduled(key, record.toByteString(), nowMillis));
                return;
            }
        }
        table.delete(key);
        if (!expiry.getSharedReads().isEmpty()) {
            shared.release(expiry.getSharedReads());
        }
    }

    private @Nullable KeyRecord find(Owner owner, String key) {
        return find(owner.key(), StorageKeys.onceKey(owner.key(), key));
    }

    void prefetch(List<byte[]> storageKeys) {
        paid.prefetch(storageKeys);
        long[] hashes = new long[storageKeys.size()];
        Arrays.setAll(hashes, i -> StorageKeys.hash(storageKeys.get(i)));
        filter.prefetch(hashes);
    }

    @Nullable
    KeyRecord find(byte[] ownerKey, byte[] storageKey) {
        Payment payment = paid.find(storageKey);
        if (payment != null) {
            FlatKey once = requireNonNull(payment.debit()).once();
            FieldWriter decision = once.writeDecision(new FieldWriter());
            if (payment.credited() == null) {
                decision.span(
                        Decision.SENT_REFERENCE_FIELD_NUMBER,
                        Span.of(payment.credit().reference()));
            }
            return KeyRecord.newBuilder()
                    .setFingerprint(ByteString.copyFrom(once.fingerprint()))
                    .setDecision(ByteString.copyFrom(decision.finish()))
                    .build();
        }
        if (!filter.mayContain(StorageKeys.shortHash(storageKey))
                || !owners.forReading(StorageKeys.ownerName(ownerKey)).head().mayHaveKey(storageKey)) {
            return null;
        }
        byte[] stored = table.get(storageKey);
        if (stored == null) {
            metrics.searchedInVain();
            return null;
        }
        return Records.parse(KeyRecord.parser(), stored);
    }

    private void store(Owner owner, byte[] key, KeyRecord.Builder record) {
        owner.head().noteKey(key);
        index(key);
        spellings.noteSettled(owner.key(), key);
        table.put(key, record.build().toByteArray());
    }

    private void index(byte[] key) {
        int hash = StorageKeys.shortHash(key);
        filter.add(hash);
        hashes.add(hash);
    }

    /** The reads are left out: they can be long, and only a replay needs them. */
    private static Decision stateOf(KeyRecord record) {
        return replayOf(record).toBuilder().clearFound().clearSentReference().build();
    }

    private static Decision replayOf(KeyRecord record) {
        return Records.parse(Decision.parser(), record.getDecision()).toBuilder()
                .setReplayed(true)
                .build();
    }
}
