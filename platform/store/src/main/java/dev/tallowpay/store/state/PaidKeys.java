package dev.tallowpay.store.state;

import dev.tallowpay.store.api.OnceKey;
import org.jspecify.annotations.Nullable;

/** The once-keys of the transfers that were made. Each is kept in its {@link Payment}. */
final class PaidKeys {
    private final Archive archive;
    private final ShardKeyFilter filter;
    private final StateMetrics metrics;

    PaidKeys(Archive archive, ShardKeyFilter filter, StateMetrics metrics) {
        this.archive = archive;
        this.filter = filter;
        this.metrics = metrics;
    }

    void add(byte[] storageKey, long position) {
        long hash = archive.hasher().of(storageKey, 0);
        filter.addIndexed(hash);
        archive.keys().add(hash, position);
    }

    @Nullable
    OnceKey find(String owner, String key, byte[] storageKey) {
        long hash = archive.hasher().of(storageKey, 0);
        if (!filter.mayContainIndexed(hash)) {
            return null;
        }
        OnceKey found = archive.keys()
                .find(
                        hash,
                        position -> archive.journal().read(position) instanceof Payment payment
                                        && payment.debited() != null
                                        && payment.credit().getPayer().equals(owner)
                                        && payment.once().getKey().equals(key)
                                ? payment.once()
                                : null);
        if (found == null) {
            metrics.searchedInVain();
        }
        return found;
    }
}
