package dev.tallowpay.store.state;

import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** RocksDB's settings, and the native objects that hold them. */
final class Tuning implements AutoCloseable {
    private static final long KIB = 1024;
    private static final long MIB = 1024 * KIB;

    /** Heads and their key filters spare most searches, so many sorted runs cost less than merging them would. */
    private static final int SORTED_RUNS = 16;

    private static final int MERGE_WIDTH = 6;

    private final Cache cache;
    private final BloomFilter filter = new BloomFilter(10);
    private final CompactionOptionsUniversal merging = new CompactionOptionsUniversal()
            .setMinMergeWidth(MERGE_WIDTH)
            .setSizeRatio(30)
            // Little is ever overwritten, so a merge of everything would win back little.
            .setMaxSizeAmplificationPercent(1000);
    private final Options options;

    Tuning(MemoryBudget memory) {
        cache = new LRUCache(memory.blockCacheBytes(), 0, false, 0.7);
        options = new Options()
                .setCreateIfMissing(true)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(merging)
                // Each replica draws its own, so that those of one machine or shard do not all merge at once.
                .setLevel0FileNumCompactionTrigger(
                        SORTED_RUNS + ThreadLocalRandom.current().nextInt(MERGE_WIDTH))
                .setLevel0SlowdownWritesTrigger(4 * SORTED_RUNS)
                .setLevel0StopWritesTrigger(4 * SORTED_RUNS)
                .setTargetFileSizeBase(256 * MIB)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setTableFormatConfig(tables())
                // Two of these are for compaction, so that small merges go on during a long one.
                .setMaxBackgroundJobs(3)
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
        merging.close();
        filter.close();
        cache.close();
    }
}
