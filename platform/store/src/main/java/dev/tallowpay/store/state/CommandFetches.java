package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.state.records.HeadRecord;
import dev.tallowpay.store.state.records.KeyRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Tells what applying a command would read from files. Any thread may ask, and none waits for the applying one: it looks
 * only at filters and at the caches' indexes, as they happen to stand. So it can be wrong, which costs time and never
 * changes an answer.
 *
 * @param isHere whether an owner, by its key, is on this shard
 */
record CommandFetches(Storage storage, Database database, Predicate<byte[]> isHere) {
    List<Fetch> of(byte[] command) {
        List<Fetch> fetches = new ArrayList<>();
        try {
            if (FlatTransfer.isOne(command)) {
                transfer(FlatTransfer.parse(command), fetches);
            } else {
                request(Fields.parse(StoreRequest.parser(), command), fetches);
            }
            return fetches;
        } catch (InvalidRequest e) {
            return List.of();
        }
    }

    private void request(StoreRequest request, List<Fetch> fetches) {
        switch (request.getKindCase()) {
            case TRANSACTION -> transaction(request.getTransaction(), fetches);
            case CLOSE_KEY -> close(request.getCloseKey(), fetches);
            case DELIVER -> deliver(request.getDeliver(), fetches);
            default -> {}
        }
    }

    private void transfer(FlatTransfer transfer, List<Fetch> fetches) {
        key(transfer.payerKey(), transfer.onceKey(), fetches);
        // A decline is stored under the head. It is too rare to fetch every payer's, but a cold account's is cold too.
        if (account(transfer.payerKey(), fetches)) {
            rows(transfer.payerKey(), Footprint.NONE, fetches);
        }
        if (isHere.test(transfer.payeeKey())) {
            account(transfer.payeeKey(), fetches);
        }
    }

    private void transaction(Transaction transaction, List<Fetch> fetches) {
        Footprint.of(transaction).forEach((name, footprint) -> {
            byte[] owner = StorageKeys.owner(name);
            if (!Shelves.isShelf(name) && isHere.test(owner)) {
                owner(owner, footprint, fetches);
            }
        });
        if (transaction.hasOnce()) {
            byte[] owner = StorageKeys.owner(transaction.getOwner());
            key(owner, StorageKeys.onceKey(owner, transaction.getOnce().getKey()), fetches);
        }
    }

    private void close(KeyRef key, List<Fetch> fetches) {
        byte[] owner = StorageKeys.owner(key.getOwner());
        key(owner, StorageKeys.onceKey(owner, key.getKey()), fetches);
        rows(owner, Footprint.NONE, fetches);
    }

    private void deliver(Deliver deliver, List<Fetch> fetches) {
        Set<ByteString> fetched = new HashSet<>();
        for (Parcel parcel : deliver.getParcelsList()) {
            for (ByteString send : parcel.getSendsList()) {
                byte[] owner = Arrival.parse(send.toByteArray()).ownerKey();
                if (!storage.accounts().mayHave(owner) && fetched.add(ByteString.copyFrom(owner))) {
                    account(owner, fetches);
                }
            }
        }
    }

    private void owner(byte[] owner, Footprint footprint, List<Fetch> fetches) {
        if (footprint.usesAccount()) {
            account(owner, fetches);
        }
        if (footprint.usesHead()) {
            rows(owner, footprint, fetches);
        }
        Archive archive = storage.archive();
        for (String reference : footprint.credits()) {
            long hash = archive.hasher().of(StorageKeys.row(owner, reference), 0);
            fetches.add(new Fetch(Fetch.Kind.CREDITS, () -> archive.references().fetch(hash, _ -> false)));
        }
    }

    /** Returns whether it is cold. */
    private boolean account(byte[] owner, List<Fetch> fetches) {
        if (storage.accounts().mayHave(owner)) {
            return false;
        }
        Archive archive = storage.archive();
        long hash = archive.hasher().of(owner, 0);
        if (storage.archiveFilter().mayContainIndexed(hash)) {
            fetches.add(new Fetch(Fetch.Kind.RECORD, () -> archive.accounts().fetch(hash, _ -> true)));
            return true;
        }
        if (storage.origins().accountsInHeads()) {
            rows(owner, Footprint.NONE, fetches);
        }
        return false;
    }

    private void key(byte[] owner, byte[] onceKey, List<Fetch> fetches) {
        Archive archive = storage.archive();
        long hash = archive.hasher().of(onceKey, 0);
        if (storage.archiveFilter().mayContainIndexed(hash)) {
            fetches.add(new Fetch(
                    Fetch.Kind.RECORD,
                    () -> archive.keys()
                            .fetch(
                                    hash,
                                    at -> PaidKeys.confirm(archive.journal().fetch(at), onceKey) != null)));
        }
        if (storage.tableFilter().mayContain(StorageKeys.shortHash(onceKey))) {
            fetches.add(new Fetch(Fetch.Kind.RECORD, () -> fetchKeyOfTable(owner, onceKey)));
        }
    }

    private void fetchKeyOfTable(byte[] owner, byte[] onceKey) {
        byte[] stored = KeyFilter.mayContain(fetchHead(owner).getKeyFilter(), onceKey) ? database.fetch(onceKey) : null;
        if (stored != null) {
            ByteString reads = Records.parse(KeyRecord.parser(), stored).getSharedReads();
            if (!reads.isEmpty()) {
                database.fetch(reads.toByteArray());
            }
        }
    }

    /** The head, and those of the footprint's rows that are outside it. */
    private void rows(byte[] owner, Footprint footprint, List<Fetch> fetches) {
        if (storage.heads().mayBeOnDisk(owner)) {
            fetches.add(new Fetch(Fetch.Kind.RECORD, () -> {
                if (fetchHead(owner).getRowsMovedOut()) {
                    fetchRows(owner, footprint);
                }
            }));
        } else if (footprint.usesRows() && storage.heads().mayHaveSeparateRows(owner)) {
            fetches.add(new Fetch(Fetch.Kind.RECORD, () -> fetchRows(owner, footprint)));
        }
    }

    private HeadRecord fetchHead(byte[] owner) {
        byte[] stored = database.fetch(owner);
        return stored == null ? HeadRecord.getDefaultInstance() : Records.parse(HeadRecord.parser(), stored);
    }

    private void fetchRows(byte[] owner, Footprint footprint) {
        footprint.rows().forEach(row -> database.fetch(StorageKeys.row(owner, row)));
        footprint.scans().forEach((prefix, rows) -> {
            byte[] from = StorageKeys.row(owner, prefix);
            database.fetch(from, StorageKeys.endOf(from), rows);
        });
    }
}
