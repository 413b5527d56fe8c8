package dev.tallowpay.store.state;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The once-keys of the transfers that were made. Each is kept in its {@link Payment}. */
final class PaidKeys {
    private final Archive archive;
    private final Origins origins;
    private final ShardKeyFilter filter;
    private final StateMetrics metrics;

    PaidKeys(Archive archive, Origins origins, ShardKeyFilter filter, StateMetrics metrics) {
        this.archive = archive;
        this.origins = origins;
        this.filter = filter;
        this.metrics = metrics;
    }

    void add(byte[] storageKey, long position) {
        long hash = archive.hasher().of(storageKey, 0);
        filter.addIndexed(hash);
        archive.keys().add(hash, position);
    }

    void prefetch(List<byte[]> storageKeys) {
        long[] hashes = new long[storageKeys.size()];
        Arrays.setAll(hashes, i -> ShardKeyFilter.widen(archive.hasher().of(storageKeys.get(i), 0)));
        filter.prefetch(hashes);
    }

    /** The payment that has the key in its debit. */
    @Nullable
    Payment find(byte[] storageKey) {
        long hash = archive.hasher().of(storageKey, 0);
        if (!filter.mayContainIndexed(hash)) {
            return null;
        }
        Payment found = archive.keys()
                .find(
                        hash,
                        position -> origins.counts(storageKey, position)
                                ? confirm(archive.journal().read(position), storageKey)
                                : null);
        if (found == null) {
            metrics.searchedInVain();
        }
        return found;
    }

    static @Nullable Payment confirm(Fact fact, byte[] storageKey) {
        if (!(fact instanceof Payment payment) || payment.debit() == null) {
            return null;
        }
        FlatKey once = payment.debit().once();
        return Arrays.equals(
                        StorageKeys.onceKey(StorageKeys.owner(payment.credit().payer()), once.key()), storageKey)
                ? payment
                : null;
    }
}
