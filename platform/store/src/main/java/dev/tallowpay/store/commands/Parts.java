package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.ShipAgain;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.digest.Effects;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.moves.Cargo;
import dev.tallowpay.store.moves.Departures;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.moves.Imports;
import dev.tallowpay.store.moves.Moves;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.moves.SlotLoad;
import dev.tallowpay.store.moves.Unloading;
import dev.tallowpay.store.recent.Past;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.recent.RecentHistory;
import dev.tallowpay.store.requests.Scratch;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.rows.Accounts;
import dev.tallowpay.store.rows.ExpiringKeys;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.settlement.Inbox;
import dev.tallowpay.store.settlement.Links;
import dev.tallowpay.store.settlement.Outbox;
import dev.tallowpay.store.settlement.PerShard;
import dev.tallowpay.store.settlement.Probes;
import dev.tallowpay.store.table.ShardFeeds;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;

/** The parts of one shard, joined to each other and to where it stores them. */
public final class Parts {
    public final Effects effects = new Effects();
    public final Step step;
    public final Holdings holdings;
    public final SlotLoad load;
    public final Accounts accounts;
    public final Carts carts;
    public final Shelves shelves;
    public final PublishedChanges published;
    public final Reservations reservations;
    public final Stock stock;
    public final Recounts recounts;
    public final Restrictions restrictions;
    public final RevokedTokens revoked;
    public final OpenHolds openHolds;
    public final Losses losses;
    public final UnfundedOrders unfunded;
    public final Recall recall;
    public final Past past;
    public final Keys keys;
    public final Links links;
    public final Outbox outbox;
    public final Moves moves;
    public final Upkeep upkeep;
    public final CommandFetches fetches;

    final RecentHistory recent;
    final Probes probes;
    final Inbox inbox;
    final Notices notices;
    final Fences fences;
    final Bars bars;
    final Warrants warrants;
    final Reprieves reprieves;
    final Bindings bindings;
    final Writes writes;
    final RestoredEntries restored;
    final Checkouts checkouts;

    private final ShardFeeds feeds;
    private final OwedFees fees;

    public Parts(
            ShardId id, GroupRecord.Builder record, Table table, Rows rows, History history, RecentHistory recent) {
        this.recent = recent;
        step = new Step(record);
        holdings = new Holdings(id, table, step);
        load = new SlotLoad(holdings, step);
        feeds = new ShardFeeds(table);

        links = new Links(holdings, table, record.getAppliedTerm());
        probes = new Probes(holdings);
        outbox = new Outbox(
                holdings, new PerShard<>(other -> feeds.open(StorageKeys.outbox(other))), links, probes, step);

        recall = new Recall(history);
        past = new Past(history, recent, holdings);
        keys = new Keys(past, new ExpiringKeys(rows, feeds, record), step);
        accounts = new Accounts(rows);
        carts = new Carts(rows);
        published = new PublishedChanges(feeds);
        shelves = new Shelves(rows, published, step);
        reservations = new Reservations(table, record);
        stock = new Stock(shelves, reservations, step);
        recounts = new Recounts(holdings, table, stock, step);
        restrictions = new Restrictions(rows, shelves, holdings, step);
        bars = new Bars(table, record);
        revoked = new RevokedTokens(rows, table, record);
        warrants = new Warrants(revoked, record, step);
        reprieves = new Reprieves(rows, holdings, record);
        losses = new Losses(rows, table, holdings, record);
        openHolds = new OpenHolds(rows, table, holdings, record, reprieves, losses);

        unfunded = new UnfundedOrders(rows, step);
        Postings postings = new Postings(accounts, recent, effects, step, load, unfunded, losses);
        fees = new OwedFees(table, record);
        notices = new Notices(
                holdings,
                outbox,
                postings,
                stock,
                new Pledges(rows, step),
                openHolds,
                revoked,
                fees,
                step,
                new Scratch());
        fences = new Fences(rows, notices, record);
        bindings = new Bindings(bars, fences, reprieves, warrants, step);
        Payments payments = new Payments(postings, notices, fences, carts);
        Holds holds = new Holds(openHolds, shelves, notices, step);
        inbox = new Inbox(holdings, record, notices, links, outbox);
        writes = new Writes(keys, recent, payments, holds, shelves, links, losses, warrants);
        restored = new RestoredEntries(keys, holds, recounts, losses.keyless);
        checkouts = new Checkouts(holdings, rows, recall, keys, payments, warrants);

        MovedRows moved = new MovedRows(rows, keys.expiring(), reservations, openHolds, revoked, fees, losses);
        Unloading unloading = new Unloading(holdings, table, moved, history, recent);
        moves = new Moves(
                new Departures(holdings, step, slots -> new Cargo(slots, table, moved::save, history)),
                new Imports(holdings, table, unloading),
                unloading,
                reopened -> {
                    recounts.doubt(reopened);
                    losses.replace(reopened, holdings::leftMs);
                    openHolds.queueAgain(reopened);
                    published.voidCopies();
                });
        upkeep = new Upkeep(holds, reservations, new FeeSweep(fees, notices, rows), keys.expiring(), unloading, step);
        fetches = new CommandFetches(rows, accounts, holdings, keys.expiring(), openHolds, revoked, upkeep, moves);
    }

    /** Part of an old copy of slots, whose limited products are therefore in doubt. */
    public Shipment shipAgain(ShipAgain request) {
        Shipment.Builder old = recounts.inDoubt(moves.departures().shipAgain(request)).toBuilder();
        if (step.format() >= KnownCommands.LOSS_FORMAT) {
            Slots.parse(old.getGranted()).stream().forEach(slot -> old.addLeftMs(holdings.leftMs(slot)));
        }
        return bindings.addTo(old.build());
    }

    /** Whether it has no slot, and no notice that is not acknowledged. */
    public boolean isDrained() {
        return outbox.isEmpty() && holdings.held().isEmpty();
    }

    /** Moves what is held as objects into the table. Call it between entries only. */
    public void save() {
        reservations.save();
        fees.save();
        feeds.save();
        links.save();
    }
}
