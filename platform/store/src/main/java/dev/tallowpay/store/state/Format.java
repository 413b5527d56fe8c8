package dev.tallowpay.store.state;

import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.format.UnknownFormatException;
import dev.tallowpay.store.state.records.ArchiveRecord;
import dev.tallowpay.store.state.records.ShardRecord;
import java.io.IOException;
import java.security.SecureRandom;

/** The version of the stored data, and the check that a database is this shard's. */
final class Format {
    private Format() {}

    /** The database's shard record, or the first one if it is new. */
    static ShardRecord check(Table table, ShardId id) throws IOException {
        byte[] stored = table.get(StorageKeys.SHARD);
        ArchiveRecord empty = ArchiveRecord.newBuilder()
                .setHashSeed(new SecureRandom().nextLong())
                .build();
        if (stored == null) {
            return ShardRecord.newBuilder()
                    .setFormat(KnownCommands.BASE_FORMAT)
                    .setShard(id.number())
                    .setShards(id.founding().shards())
                    .setArchive(empty)
                    .setHeadsHashed(true)
                    .build();
        }
        ShardRecord record = ShardRecord.parseFrom(stored);
        if (record.getFormat() == 1) {
            // All that format 1 wrote stays where it is.
            record = record.toBuilder()
                    .setArchive(empty)
                    .setAccountsInHeads(true)
                    .build();
        } else if (record.getFormat() < 1 || record.getFormat() > KnownCommands.NEWEST_FORMAT) {
            var unknown = new UnknownFormatException("the data is in format " + record.getFormat());
            throw new IOException(unknown.getMessage(), unknown);
        }
        if (record.getShard() != id.number()
                || record.getShards() != id.founding().shards()) {
            throw new OtherShardException(
                    "the data is of shard %s of %s, but the topology makes this node shard %s of %s"
                            .formatted(
                                    record.getShard(),
                                    record.getShards(),
                                    id.number(),
                                    id.founding().shards()));
        }
        return record;
    }
}
