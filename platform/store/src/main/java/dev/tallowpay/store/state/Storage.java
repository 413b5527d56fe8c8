package dev.tallowpay.store.state;

import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.recent.PartFiles;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Database;
import dev.tallowpay.store.table.MemoryBudget;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import dev.tallowpay.store.table.WriteBuffer;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;

/** What a shard keeps its contents in. The record is the applying thread's. */
record Storage(GroupRecord.Builder record, Table table, Rows rows, History history, RecentHistory recent) {
    /** One flush: the history and the open segment first, and then the table, whose record names both. So a crash leaves all as of one entry. */
    record Flush(History.Save history, PartFiles.Save parts, WriteBuffer rows, Database database) {
        /** On any thread, and again after a failure. */
        void write() throws IOException {
            parts.write();
            history.await();
            database.add(rows);
            parts.deleteOthers();
        }
    }

    static Storage open(
            Path folder, Database database, ShardId id, MemoryBudget budget, Arena memory, Histories histories)
            throws IOException {
        Table table = new Table(database, memory);
        GroupRecord.Builder record = Format.check(table, id).toBuilder();
        Rows rows = new Rows(table, record, budget, memory);
        History history = histories.open(folder, record.getHistory(), budget);
        try {
            return new Storage(record, table, rows, history, new RecentHistory(folder, history, record, memory));
        } catch (IOException e) {
            history.close();
            throw e;
        }
    }

    /** 1 or more once the changes in memory must be flushed. */
    double fullness(int bufferBytes) {
        return Math.max((double) table.bufferedBytes() / bufferBytes, rows.fullness());
    }

    /** Sets everything so far aside. Call it between entries only. See {@link Rows#save} for the argument. */
    Flush beginFlush(boolean asRows) {
        History.Save sealed = history.save();
        PartFiles.Save open = recent.save();
        rows.save(asRows);
        table.put(StorageKeys.SHARD, record.setHistory(sealed.name()).build().toByteArray());
        return new Flush(sealed, open, table.beginFlush(), table.database());
    }

    void endFlush(Flush written) {
        table.endFlush();
        recent.endSave();
        written.history().commit();
    }
}
