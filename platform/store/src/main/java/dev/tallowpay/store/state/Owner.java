package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Counter;
import dev.tallowpay.store.api.Row;
import dev.tallowpay.store.api.Transfers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One owner's data. Total 0 and feed 0 are its {@link Account}; the rest is in its {@link Head}, which is read when first needed. */
final class Owner {
    private final Storage storage;
    private final Accounts accounts;
    private final Statements statements;
    private final String name;
    private final byte[] key;
    private @Nullable Head head;

    Owner(Storage storage, Accounts accounts, Statements statements, String name) {
        this.storage = storage;
        this.accounts = accounts;
        this.statements = statements;
        this.name = name;
        this.key = StorageKeys.owner(name);
    }

    String name() {
        return name;
    }

    byte[] key() {
        return key;
    }

    Head head() {
        if (head == null) {
            head = new Head(storage.table(), key, storage.heads().get(key));
        }
        return head;
    }

    long count(Counter counter) {
        if (counter.hasRow()) {
            Row row = head().row(counter.getRow());
            return row == null ? initial(counter) : row.getNumber();
        }
        if (counter.getTotal() == Transfers.ACCOUNT) {
            return accounts.find(key).balanceOr(initial(counter));
        }
        return head().total(counter.getTotal()).orElse(initial(counter));
    }

    long initial(Counter counter) {
        FlatCredit credit = counter.getInitialCredit().isEmpty()
                ? null
                : accounts.creditTo(key, counter.getInitialCreditBytes().toByteArray());
        return credit == null ? counter.getInitial() : credit.amount();
    }

    List<Long> credits(ByteString reference) {
        return reference.isEmpty() ? List.of() : accounts.creditsTo(key, reference.toByteArray());
    }

    boolean mayHaveDataOfFormat1() {
        return storage.origins().accountsInHeads();
    }

    void setTotal(int number, long value) {
        if (number == Transfers.ACCOUNT) {
            accounts.setBalance(accounts.find(key), value);
        } else {
            head().setTotal(number, value);
        }
    }

    long feedLength(int number) {
        return number == Transfers.ACCOUNT ? accounts.find(key).length() : head().feedLength(number);
    }

    List<ByteString> readFeed(int number, long after, int limit) {
        Page<ByteString> page = new Page<>(limit);
        long inHead = 0;
        if (number != Transfers.ACCOUNT || storage.origins().accountsInHeads()) {
            head().fill(page, number, after);
            inHead = head().feedLength(number);
        }
        // The position is unsigned, so a negative one is past the end.
        if (number == Transfers.ACCOUNT && after >= 0) {
            statements.fill(page, accounts.find(key), Math.max(after, inHead));
        }
        return page.items();
    }

    void append(int number, ByteString entry) {
        if (number == Transfers.ACCOUNT) {
            accounts.append(accounts.find(key), entry);
        } else {
            head().append(number, entry);
        }
    }

    void save() {
        if (head != null && head.isChanged()) {
            storage.heads().put(key, head.toRecord(), head.isNew());
        }
    }
}
