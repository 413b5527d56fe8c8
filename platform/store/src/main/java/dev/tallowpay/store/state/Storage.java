package dev.tallowpay.store.state;

import dev.tallowpay.store.state.records.ShardRecord;
import java.lang.foreign.Arena;

/** What a shard keeps its contents in, and finds them by. */
record Storage(
        ShardRecord stored,
        Table table,
        Archive archive,
        Heads heads,
        HeadCache accounts,
        KeyHashes keyHashes,
        ShardKeyFilter tableFilter,
        ShardKeyFilter archiveFilter) {

    static Storage of(ShardRecord stored, Table table, Archive archive, MemoryBudget budget, Arena memory) {
        return new Storage(
                stored,
                table,
                archive,
                new Heads(table, new HeadCache(budget.cacheBytes(), HeadCache.HEAD_GRAIN, memory)),
                new HeadCache(budget.cacheBytes(), Accounts.CACHE_GRAIN, memory),
                new KeyHashes(table, stored),
                new ShardKeyFilter(budget.keyFilterBytes(), memory),
                new ShardKeyFilter(budget.keyFilterBytes(), memory));
    }
}
