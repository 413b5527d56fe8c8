package dev.tallowpay.store.state;

import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.state.records.ShardRecord;
import java.lang.foreign.Arena;

/** What a shard keeps its contents in, and finds them by. */
record Storage(
        ShardRecord stored,
        Table table,
        Origins origins,
        Archive archive,
        Heads heads,
        HeadCache accounts,
        KeyHashes keyHashes,
        ShardKeyFilter tableFilter,
        ShardKeyFilter archiveFilter,
        Effects effects) {

    static Storage of(ShardRecord stored, Table table, Archive archive, MemoryBudget budget, Arena memory) {
        KeyHashes hashes = new KeyHashes(table, stored);
        ShardKeyFilter tableFilter = new ShardKeyFilter(budget.keyFilterBytes(), memory);
        return new Storage(
                stored,
                table,
                new Origins(table, stored),
                archive,
                new Heads(table, new HeadCache(budget.cacheBytes(), HeadCache.HEAD_GRAIN, memory), hashes, tableFilter),
                new HeadCache(2 * budget.cacheBytes(), Accounts.CACHE_GRAIN, memory),
                hashes,
                tableFilter,
                new ShardKeyFilter(budget.keyFilterBytes(), memory),
                new Effects());
    }

    void setMemoryOnly(boolean memoryOnly) {
        table.access().setMemoryOnly(memoryOnly);
        archive.access().setMemoryOnly(memoryOnly);
    }

    long diskWaitNanos() {
        return table.access().diskWaitNanos() + archive.access().diskWaitNanos();
    }
}
