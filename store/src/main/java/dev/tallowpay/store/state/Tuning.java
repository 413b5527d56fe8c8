package dev.tallowpay.store.state;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;

/** RocksDB's settings, and the native objects that hold them. */
final class Tuning implements AutoCloseable {
    private static final long KIB = 1024;
    private static final long MIB = 1024 * KIB;

    private static final long PACE_STEP_MICROS = 20_000;

    private final Cache cache;
    private final BloomFilter filter = new BloomFilter(10);
    private final RateLimiter mergePace = new RateLimiter(Merger.SLOWEST_BYTES_PER_SECOND, PACE_STEP_MICROS);
    private final Options options;

    Tuning(MemoryBudget memory) {
        cache = new LRUCache(memory.blockCacheBytes(), 0, false, 0.7);
        options = new Options()
                .setCreateIfMissing(true)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setNumLevels(SortedRun.LEVELS)
                .setDisableAutoCompactions(true)
                .setRateLimiter(mergePace)
                // A merge works until it has filled this, and then waits its turn.
                .setWritableFileMaxBufferSize(256 * KIB)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(tables())
                .setMaxFileOpeningThreads(1)
                .setAvoidUnnecessaryBlockingIO(true)
                // Dirty pages that pile up would delay the log's own syncs.
                .setBytesPerSync(MIB)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2);
    }

    Options options() {
        return options;
    }

    RateLimiter mergePace() {
        return mergePace;
    }

    /** Indexes and filters are split into blocks and cached like data, or they would grow with it. */
    private BlockBasedTableConfig tables() {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(8 * KIB)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                // A search looks up one such block in every sorted run. With fewer of them, it misses the processor's
                // cache less.
                .setMetadataBlockSize(32 * KIB)
                .setCacheIndexAndFilterBlocks(true)
                .setPinTopLevelIndexAndFilter(true);
    }

    @Override
    public void close() {
        options.close();
        mergePace.close();
        filter.close();
        cache.close();
    }
}
