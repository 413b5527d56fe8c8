package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Credit;
import dev.tallowpay.store.api.OnceKey;
import dev.tallowpay.store.api.Transfer;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.state.records.HeadRecord;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds and changes accounts. Each change is a {@link Fact} that says how the account stands afterwards, so accounts are
 * never saved, and any may be dropped from the cache at any time.
 *
 * <p>The index keeps one entry for each hash. An account whose hash another has takes its next free one.
 */
final class Accounts {
    /** It fits an account with a name of up to 26 bytes. */
    static final int CACHE_GRAIN = 64;

    private final Archive archive;
    private final Journal journal;
    private final HeadCache cache;
    private final ShardKeyFilter filter;

    /** By an owner's key: the head that holds its account as format 1 left it. */
    private final Function<byte[], HeadRecord> formerHeads;

    Accounts(Storage storage) {
        archive = storage.archive();
        journal = archive.journal();
        cache = storage.accounts();
        filter = storage.archiveFilter();
        formerHeads =
                storage.stored().getAccountsInHeads() ? storage.heads()::get : _ -> HeadRecord.getDefaultInstance();
    }

    Account find(String name, byte[] key) {
        byte[] cached = cache.get(key);
        return cached == null ? load(name, key) : Account.fromCache(name, key, cached);
    }

    void setBalance(Account account, long balance) {
        Standing standing = account.withBalance(balance);
        note(account, standing, journal.append(new Adjustment(account.name(), standing, null)));
    }

    void append(Account account, ByteString entry) {
        Standing standing = account.withEntry();
        note(account, standing, journal.append(new Adjustment(account.name(), standing, entry)));
    }

    void credit(Account payee, Credit credit) {
        Standing credited = payee.withPosting(credit.getAmount(), credit.getPayeeInitial());
        noteCredit(
                payee,
                credited,
                credit,
                journal.append(new Payment(payee.name(), credit, OnceKey.getDefaultInstance(), null, credited)));
    }

    /** Debits the payer, and credits the payee if it is given. Returns where the payment is. */
    long transfer(Account payer, @Nullable Account payee, Transfer transfer) {
        Credit credit = transfer.getCredit();
        Standing debited = payer.withPosting(-credit.getAmount(), transfer.getPayerInitial());
        Standing credited = payee == null ? null : payee.withPosting(credit.getAmount(), credit.getPayeeInitial());
        long position = journal.append(new Payment(transfer.getPayee(), credit, transfer.getOnce(), debited, credited));
        note(payer, debited, position);
        if (payee != null && credited != null) {
            noteCredit(payee, credited, credit, position);
        }
        return position;
    }

    /** Whether one fact can change both: not if they are one, or are both new and after the same hash. */
    boolean areApart(Account one, Account other) {
        return hashOf(one.key(), one.probe()) != hashOf(other.key(), other.probe());
    }

    /** The latest credit to the owner that had this reference. */
    @Nullable
    Credit creditTo(String name, byte[] key, String reference) {
        return archive.references()
                .find(
                        hashOf(StorageKeys.row(key, reference), 0),
                        position -> journal.read(position) instanceof Payment payment
                                        && payment.credited() != null
                                        && payment.payee().equals(name)
                                        && payment.credit().getReference().equals(reference)
                                ? payment.credit()
                                : null);
    }

    /** Visits the flushed accounts that have a balance, but for those whose heads have one too. */
    void balancesSinceFormatOne(ObjLongConsumer<String> visitor) {
        try {
            RunCursor.merge(
                    archive.accounts().runs(),
                    true,
                    (hash, position) -> journal.read(position).standings().forEach((name, standing) -> {
                        byte[] key = StorageKeys.owner(name);
                        if (hashOf(key, standing.probe()) == hash
                                && standing.hasBalance()
                                && !unjournaled(name, key, 0).hasBalance()) {
                            visitor.accept(name, standing.balance());
                        }
                    }));
        } catch (IOException e) {
            throw new StorageException("cannot read the index of accounts", e);
        }
    }

    private void noteCredit(Account payee, Standing credited, Credit credit, long position) {
        note(payee, credited, position);
        if (!credit.getReference().isEmpty()) {
            archive.references().add(hashOf(StorageKeys.row(payee.key(), credit.getReference()), 0), position);
        }
    }

    private void note(Account before, Standing after, long position) {
        boolean entered = after.length() > before.length();
        long hash = hashOf(before.key(), before.probe());
        archive.accounts().add(hash, position);
        if (before.lastEntry() == Journal.NOWHERE) {
            filter.addIndexed(hash);
        }
        if (entered && after.length() % Statements.ENTRIES == 0) {
            archive.references().add(hashOf(Statements.key(before.key(), after.length()), 0), position);
        }
        cache.put(
                before.key(),
                Account.of(before.name(), before.key(), after, entered ? position : before.lastEntry())
                        .forCache());
    }

    private Account load(String name, byte[] key) {
        for (int probe = 0; ; probe++) {
            long hash = hashOf(key, probe);
            Long position = filter.mayContainIndexed(hash) ? archive.accounts().find(hash, Long::valueOf) : null;
            if (position == null) {
                return unjournaled(name, key, probe);
            }
            Fact fact = journal.read(position);
            Standing standing = fact.standings().get(name);
            if (standing != null && standing.probe() == probe) {
                boolean entered = !(fact instanceof Adjustment adjustment) || adjustment.entry() != null;
                Account account = Account.of(name, key, standing, entered ? position : standing.previous());
                cache.put(key, account.forCache());
                return account;
            }
        }
    }

    /** It is not cached, because another account may yet take its hash. */
    private Account unjournaled(String name, byte[] key, int probe) {
        HeadRecord head = formerHeads.apply(key);
        boolean hasBalance = (head.getTotalsPresent() & 1) == 1;
        long length =
                head.getFeedsCount() == 0 ? 0 : head.getFeeds(Transfers.ACCOUNT).getLength();
        return new Account(
                name,
                key,
                probe,
                hasBalance,
                hasBalance ? head.getTotals(Transfers.ACCOUNT) : 0,
                length,
                Journal.NOWHERE);
    }

    private long hashOf(byte[] name, int probe) {
        return archive.hasher().of(name, probe);
    }
}
