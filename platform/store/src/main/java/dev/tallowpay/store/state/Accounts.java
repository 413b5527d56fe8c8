package dev.tallowpay.store.state;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.state.records.HeadRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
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
    /** It fits an account with a name of up to 22 bytes. */
    static final int CACHE_GRAIN = 64;

    private final Archive archive;
    private final Journal journal;
    private final HeadCache cache;
    private final ShardKeyFilter filter;

    private final Origins origins;
    private final Heads heads;
    private final Effects effects;

    Accounts(Storage storage) {
        archive = storage.archive();
        journal = archive.journal();
        cache = storage.accounts();
        filter = storage.archiveFilter();
        origins = storage.origins();
        heads = storage.heads();
        effects = storage.effects();
    }

    /** By the owner's key. */
    Account find(byte[] key) {
        byte[] cached = cache.get(key);
        return cached == null ? load(key) : Account.fromCache(key, cached);
    }

    void prefetch(List<byte[]> keys) {
        cache.prefetch(keys);
    }

    void setBalance(Account account, long balance) {
        Standing standing = account.withBalance(balance);
        note(account, standing, journal.append(new Adjustment(account.name(), standing, null)));
    }

    void append(Account account, ByteString entry) {
        Standing standing = account.withEntry();
        note(account, standing, journal.append(new Adjustment(account.name(), standing, entry.toByteArray())));
    }

    void credit(Account payee, FlatCredit credit) {
        Standing credited = payee.withPosting(credit.amount(), credit.payeeInitial());
        noteCredit(payee, credited, credit, journal.append(new Payment(credit, null, credited)));
    }

    /** Debits the payer, and credits the payee if it is given. Returns where the payment is. */
    long transfer(Account payer, @Nullable Account payee, FlatTransfer transfer) {
        FlatCredit credit = transfer.credit();
        Standing debited = payer.withPosting(-credit.amount(), transfer.payerInitial());
        Standing credited = payee == null ? null : payee.withPosting(credit.amount(), credit.payeeInitial());
        long position = journal.append(new Payment(credit, new Payment.Debit(transfer.once(), debited), credited));
        note(payer, debited, position);
        if (payee != null && credited != null) {
            noteCredit(payee, credited, credit, position);
        }
        return position;
    }

    /** Takes over one side of a fact from another shard's journal. Returns where it is. */
    long adopt(Account account, Fact side) {
        Standing there = Objects.requireNonNull(side.standingOf(side.subject()));
        Standing here =
                new Standing(account.probe(), there.hasBalance(), there.balance(), there.length(), account.lastEntry());
        long position = journal.append(side.withStanding(here));
        if (side instanceof Payment payment && payment.credited() != null) {
            noteCredit(account, here, payment.credit(), position);
        } else {
            note(account, here, position);
        }
        return position;
    }

    /** Call when facts have become void. */
    void forgetCached() {
        cache.clear();
    }

    /** Whether one fact can change both: not if they are one, or are both new and after the same hash. */
    boolean areApart(Account one, Account other) {
        return hashOf(one.key(), one.probe()) != hashOf(other.key(), other.probe());
    }

    /** The latest credit to the owner that had this reference. */
    @Nullable
    FlatCredit creditTo(byte[] key, byte[] reference) {
        return findCredit(key, reference, Payment::credit);
    }

    /** The amounts of all credits to the owner that had this reference, oldest first. */
    List<Long> creditsTo(byte[] key, byte[] reference) {
        Map<Long, Long> byPlaceInFeed = new TreeMap<>();
        findCredit(key, reference, payment -> {
            byPlaceInFeed.put(
                    Objects.requireNonNull(payment.credited()).length(),
                    payment.credit().amount());
            return null;
        });
        return List.copyOf(byPlaceInFeed.values());
    }

    /** The first result that is not null, among the credits that had the reference, newest first. */
    private @Nullable FlatCredit findCredit(
            byte[] key, byte[] reference, Function<Payment, @Nullable FlatCredit> choice) {
        return archive.references()
                .find(
                        hashOf(StorageKeys.row(key, reference), 0),
                        position -> origins.counts(key, position)
                                        && journal.read(position) instanceof Payment payment
                                        && payment.credits(StorageKeys.nameOf(key))
                                        && Arrays.equals(payment.credit().reference(), reference)
                                ? choice.apply(payment)
                                : null);
    }

    /** Visits the flushed accounts that have a balance, but for those whose heads have one too. */
    void balancesSinceFormatOne(ObjLongConsumer<String> visitor) {
        try {
            RunCursor.merge(archive.accounts().runs(), true, (hash, position) -> {
                Fact fact = journal.read(position);
                for (byte[] name : fact.owners()) {
                    byte[] key = StorageKeys.owner(name);
                    Standing standing = fact.standingOf(name);
                    if (standing != null && hashOf(key, standing.probe()) == hash) {
                        if (origins.counts(key, position)
                                && standing.hasBalance()
                                && !unjournaled(key, 0).hasBalance()) {
                            visitor.accept(StorageKeys.ownerName(key), standing.balance());
                        }
                        return;
                    }
                }
            });
        } catch (IOException e) {
            throw new StorageException("cannot read the index of accounts", e);
        }
    }

    private void noteCredit(Account payee, Standing credited, FlatCredit credit, long position) {
        note(payee, credited, position);
        if (credit.reference().length > 0) {
            archive.references().add(hashOf(StorageKeys.row(payee.key(), credit.reference()), 0), position);
        }
    }

    private void note(Account before, Standing after, long position) {
        boolean entered = after.length() > before.length();
        long hash = hashOf(before.key(), before.probe());
        archive.accounts().add(hash, position);
        // A transfer's long form changes the balance first, in a fact of its own.
        if (entered) {
            effects.add(StorageKeys.shortHash(before.key()), after.balance(), after.length());
        }
        if (before.lastEntry() == Journal.NOWHERE) {
            filter.addIndexed(hash);
        }
        if (entered && after.length() % Statements.ENTRIES == 0) {
            archive.references().add(hashOf(Statements.key(before.key(), after.length()), 0), position);
        }
        cache.put(
                before.key(),
                Account.of(before.key(), after, entered ? position : before.lastEntry())
                        .forCache());
    }

    private Account load(byte[] key) {
        for (int probe = 0; ; probe++) {
            long hash = hashOf(key, probe);
            Long position = filter.mayContainIndexed(hash) ? archive.accounts().find(hash, Long::valueOf) : null;
            if (position == null) {
                return unjournaled(key, probe);
            }
            Fact fact = journal.read(position);
            Standing standing = fact.standingOf(StorageKeys.nameOf(key));
            if (standing != null && standing.probe() == probe) {
                if (!origins.counts(key, position)) {
                    return unjournaled(key, probe);
                }
                Account account = Account.after(fact, position, key, standing);
                cache.put(key, account.forCache());
                return account;
            }
        }
    }

    /** It is not cached, because another account may yet take its hash. */
    private Account unjournaled(byte[] key, int probe) {
        HeadRecord head = origins.accountsInHeads() ? heads.get(key) : HeadRecord.getDefaultInstance();
        boolean hasBalance = (head.getTotalsPresent() & 1) == 1;
        long length =
                head.getFeedsCount() == 0 ? 0 : head.getFeeds(Transfers.ACCOUNT).getLength();
        return new Account(
                key, probe, hasBalance, hasBalance ? head.getTotals(Transfers.ACCOUNT) : 0, length, Journal.NOWHERE);
    }

    private long hashOf(byte[] name, int probe) {
        return archive.hasher().of(name, probe);
    }
}
