package dev.tallowpay.store.state;

import dev.tallowpay.store.api.Backlog;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.KeyRef;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Shelves;
import dev.tallowpay.store.api.ShipmentReceipt;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfers;
import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.state.records.ArchiveRecord;
import dev.tallowpay.store.state.records.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's contents, and the way from each kind of request to the part that handles it. */
final class Shard {
    /** Few enough that all they read stays in the processor's cache. */
    private static final int PREFETCHED = 64;

    private final Table table;
    private final ShardRecord.Builder record;
    private final Holdings holdings;
    private final RequestChecks checks;
    private final ShardFeeds feeds;
    private final Owners owners;
    private final KeyHashes keyHashes;
    private final OnceKeys keys;
    private final OldSpellings spellings;
    private final PublishedChanges published;
    private final Links links;
    private final Outbox outbox;
    private final Testimony testimony;
    private final Inbox inbox;
    private final Transactions transactions;
    private final Payments payments;
    private final Departures departures;
    private final Imports imports;
    private final Effects effects;
    private final long openedAt;
    private boolean appliedAWrite;

    Shard(ShardId id, Storage storage, StateMetrics metrics) {
        ShardRecord stored = storage.stored();
        this.table = storage.table();
        this.record = stored.toBuilder().setFormat(Math.max(stored.getFormat(), KnownCommands.BASE_FORMAT));
        this.effects = storage.effects();
        this.holdings = new Holdings(id, table);
        this.checks = new RequestChecks(holdings);
        this.feeds = new ShardFeeds(table);
        Accounts accounts = new Accounts(storage);
        this.owners = new Owners(
                storage,
                accounts,
                new Statements(storage.archive(), storage.heads().cache()),
                Shelves.storedName(id.number(), id.founding()));
        this.keyHashes = storage.keyHashes();
        PaidKeys paid = new PaidKeys(storage.archive(), storage.origins(), storage.archiveFilter(), metrics);
        this.openedAt = stored.getAppliedIndex();
        this.spellings = new OldSpellings(table, storage.origins());
        this.keys = new OnceKeys(storage, holdings, feeds, owners, paid, spellings, metrics);
        this.published = new PublishedChanges(feeds);
        PerShard<Feed> outgoing = new PerShard<>(destination -> feeds.open(StorageKeys.outbox(destination)));
        this.links = new Links(holdings, table, outgoing, stored);
        this.testimony = new Testimony(holdings);
        this.outbox = new Outbox(holdings, outgoing, links, testimony);
        Mutations mutations = new Mutations(owners, accounts, published);
        this.inbox = new Inbox(holdings, checks, mutations, links, outbox);
        this.transactions = new Transactions(holdings, owners, keys, spellings, mutations, outbox, links);
        this.payments = new Payments(holdings, accounts, keys, paid, outbox, transactions);
        this.departures = new Departures(holdings, links, slots -> new Cargo(slots, storage, owners, published));
        this.imports = new Imports(holdings, table, new Unloading(storage, accounts, paid, keys, owners));
    }

    long appliedIndex() {
        return record.getAppliedIndex();
    }

    long appliedTerm() {
        return record.getAppliedTerm();
    }

    long appliedTimeMillis() {
        return record.getAppliedTimeMillis();
    }

    boolean appliedAWrite() {
        return appliedAWrite;
    }

    int format() {
        return record.getFormat();
    }

    void enterFormat(int format) {
        record.setFormat(Math.max(format(), format));
    }

    Effects effects() {
        return effects;
    }

    void beginEntry(long index, long term, long logTimeMillis) {
        if (index <= appliedIndex() || logTimeMillis < appliedTimeMillis()) {
            throw new IllegalArgumentException("entry %s at %s ms does not follow entry %s at %s ms"
                    .formatted(index, logTimeMillis, appliedIndex(), appliedTimeMillis()));
        }
        record.setAppliedIndex(index).setAppliedTerm(term).setAppliedTimeMillis(logTimeMillis);
        appliedAWrite = false;
        owners.saveIfMany();
        keyHashes.takeSupplied();
        links.beginEntry(term);
        published.beginEntry(index, term, logTimeMillis);
        transactions.beginEntry();
        departures.beginEntry();
        keys.forgetDue(logTimeMillis);
    }

    /**
     * Runs the commands of the current entry, and returns their answers if they are wanted.
     *
     * @param between run before every few commands. It must change no answer
     */
    List<byte[]> write(List<byte[]> commands, boolean answer, Runnable between) {
        List<byte[]> answers = new ArrayList<>(answer ? commands.size() : 0);
        for (int from = 0; from < commands.size(); from += PREFETCHED) {
            between.run();
            List<byte[]> some = commands.subList(from, Math.min(commands.size(), from + PREFETCHED));
            List<@Nullable FlatTransfer> transfers = new ArrayList<>(some.size());
            some.forEach(command -> transfers.add(asTransfer(command)));
            payments.prefetch(transfers);
            for (int i = 0; i < some.size(); i++) {
                FlatTransfer transfer = transfers.get(i);
                if (transfer != null) {
                    changing();
                }
                if (transfer == null || !payments.tryToMake(transfer, appliedTimeMillis())) {
                    StoreResponse response = write(some.get(i), answer);
                    noteEffect(response, transfer != null);
                    if (answer) {
                        answers.add(response.toByteArray());
                    }
                } else if (answer) {
                    answers.add(payments.answer(transfer));
                }
            }
        }
        effects.endEntry(appliedIndex(), appliedTerm());
        return answers;
    }

    /** A transfer that is made shows in its accounts, whichever way it took. Only a leader builds other answers in full. */
    private void noteEffect(StoreResponse response, boolean ofTransfer) {
        Decision decision = response.getDecision();
        if (response.hasInvalid() || response.hasNotHere()) {
            effects.add(appliedIndex(), response.getKindCase().getNumber(), 0);
        } else if (response.hasDecision()
                && !(ofTransfer && decision.getState() == Decision.State.APPLIED && !decision.getReplayed())) {
            long found = 0;
            for (Found each : decision.getFoundList()) {
                found = 31 * found + StorageKeys.shortHash(each.toByteArray());
            }
            effects.add(appliedIndex(), 2L * decision.getStateValue() + (decision.getReplayed() ? 1 : 0), ~found);
        }
    }

    private void changing() {
        testimony.changing();
        appliedAWrite |= !links.lostHistory();
    }

    /** Null for any other command, and for a transfer that is not valid or not for this shard. */
    private @Nullable FlatTransfer asTransfer(byte[] command) {
        try {
            return FlatTransfer.isOne(command) ? checkedTransfer(command) : null;
        } catch (InvalidRequest | NotHere e) {
            return null;
        }
    }

    private FlatTransfer checkedTransfer(byte[] command) {
        FlatTransfer transfer = FlatTransfer.parse(command);
        checks.check(transfer, command.length);
        return transfer;
    }

    private StoreResponse write(byte[] command, boolean answer) {
        StoreResponse.Builder response = StoreResponse.newBuilder();
        try {
            StoreRequest request = Fields.parse(StoreRequest.parser(), command);
            switch (request.getKindCase()) {
                case TRANSFER -> {
                    checkedTransfer(command);
                    response.setDecision(
                            transactions.decide(Transfers.asTransaction(request.getTransfer()), appliedTimeMillis()));
                }
                case TRANSACTION -> {
                    checks.check(request.getTransaction(), command.length);
                    changing();
                    response.setDecision(transactions.decide(request.getTransaction(), appliedTimeMillis()));
                }
                case CLOSE_KEY -> {
                    KeyRef key = request.getCloseKey();
                    checks.checkLocal(key.getOwner());
                    changing();
                    response.setDecision(transactions.close(key));
                }
                case DELIVER -> response.setReceipts(inbox.deliver(request.getDeliver(), appliedTimeMillis()));
                case ACKNOWLEDGE -> outbox.acknowledge(request.getAcknowledge());
                case ACCEPT_LOSS -> {
                    links.acceptLoss();
                    appliedAWrite = true;
                }
                case GIVE -> response.setGiving(departures.give(request.getGive()));
                case ADVANCE -> {
                    ShipmentReceipt receipt = request.getAdvance().getReceipt();
                    departures.advance(receipt, appliedTimeMillis());
                    if (answer) {
                        response.setShipment(departures.shipmentAfter(receipt));
                    }
                }
                case SHIPMENT -> {
                    changing();
                    spellings.searchAgain();
                    response.setShipmentReceipt(imports.take(request.getShipment(), appliedTimeMillis()));
                }
                default -> throw new InvalidRequest("not a write");
            }
        } catch (InvalidRequest e) {
            response.setInvalid(e.reason());
        } catch (NotHere e) {
            response.setNotHere(holdings.describe());
        }
        return response.build();
    }

    StoreResponse read(byte[] query, long nowMillis) {
        StoreResponse.Builder response = StoreResponse.newBuilder();
        try {
            StoreRequest request = Fields.parse(StoreRequest.parser(), query);
            switch (request.getKindCase()) {
                case LOOK_UP_KEY -> {
                    KeyRef key = request.getLookUpKey();
                    checks.checkLocal(key.getOwner());
                    response.setDecision(transactions.lookUp(key, links.lostHistory()));
                }
                case IF_SETTLED -> response.setDecision(ifSettled(request.getIfSettled()));
                case QUERY -> {
                    checks.check(request.getQuery(), query.length);
                    response.setFindings(find(request.getQuery()));
                }
                case TAIL ->
                    response.setChanges(
                            published.tail(request.getTail()).toBuilder().setHolding(holdings.describe()));
                case PULL ->
                    response.setPulled(outbox.pull(request.getPull(), nowMillis).toBuilder()
                            .setMoveWaits(departures.waitsForARelay(nowMillis)));
                case SHIP_AGAIN -> response.setShipment(departures.shipAgain(request.getShipAgain()));
                default -> throw new InvalidRequest("not a read");
            }
        } catch (InvalidRequest e) {
            response.setInvalid(e.reason());
        } catch (NotHere e) {
            response.setNotHere(holdings.describe());
        }
        return response.build();
    }

    private Decision ifSettled(StoreRequest request) {
        if (request.hasCloseKey() || request.hasLookUpKey()) {
            KeyRef key = request.hasCloseKey() ? request.getCloseKey() : request.getLookUpKey();
            checks.checkLocal(key.getOwner());
            return transactions.lookUp(key, true);
        }
        Transaction transaction =
                request.hasTransfer() ? Transfers.asTransaction(request.getTransfer()) : request.getTransaction();
        checks.checkLocal(transaction.getOwner());
        return transactions.replay(transaction);
    }

    /** The search waits for the log, which may have keys that the table lacks. */
    void maintain() {
        if (appliedIndex() > openedAt) {
            spellings.search();
        }
    }

    /** A hint for any thread, by the owner's key. */
    boolean mayHold(byte[] owner) {
        return holdings.placement().shardOfSlot(StorageKeys.slot(owner)) == holdings.number();
    }

    OldSpellings spellings() {
        return spellings;
    }

    Agreement agreement() {
        return links.agreement();
    }

    List<Backlog> backlogs(long logTimeMillis) {
        return outbox.backlogs(logTimeMillis);
    }

    /** Moves what is held as objects into the table. Call it between entries only. */
    void save(ArchiveRecord archive) {
        record.setArchive(archive);
        owners.save();
        feeds.save();
        links.save();
        keyHashes.save(record);
        table.put(StorageKeys.SHARD, record.build().toByteArray());
    }

    private Findings find(Query query) {
        Owner owner = owners.forReading(query.getOwner());
        Findings.Builder findings = Findings.newBuilder()
                .addAllFound(Reads.find(owner, query.getReadsList()))
                .addAllCredits(owner.credits(query.getCreditReferenceBytes()))
                .setCreditsMayLackFormat1(!query.getCreditReference().isEmpty() && owner.mayHaveDataOfFormat1())
                .setChangesPosition(published.position());
        if (Shelves.isShelf(query.getOwner())) {
            findings.setHolding(holdings.describe()).setChangesMark(published.mark());
        }
        return findings.build();
    }
}
