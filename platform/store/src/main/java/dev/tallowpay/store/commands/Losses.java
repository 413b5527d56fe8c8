package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.LossRecord;
import dev.tallowpay.store.api.v4.LostPayments;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.SellersRecord;
import dev.tallowpay.store.api.v4.Shipment;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.Records;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import dev.tallowpay.store.table.Table;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The {@link LossRecord} of every slot that is here, and what shoppers know of payments that they have lost. See journal/losses.md. */
public final class Losses {

    public final LastPostings postings;
    final KeylessSteps keyless;
    private final Rows rows;
    private final Holdings holdings;
    private final GroupRecord.Builder group;
    private final LossRecord[] bySlot = new LossRecord[Placement.SLOTS];

    /** Every sale asks, and this stays in the processor's cache. */
    private final BitSet hasLastingIds = new BitSet(Placement.SLOTS);

    Losses(Rows rows, Table table, Holdings holdings, GroupRecord.Builder group) {
        this.rows = rows;
        keyless = new KeylessSteps(rows);
        postings = new LastPostings(group);
        this.holdings = holdings;
        this.group = group;
        Arrays.setAll(bySlot, slot -> Records.parse(LossRecord.parser(), table, rowOf(slot)));
        IntStream.range(0, bySlot.length)
                .forEach(slot -> hasLastingIds.set(slot, bySlot[slot].getLastingIdsFromMs() != 0));
    }

    /** It is a fence with no owner. A kind of its own would change the steps in which earlier formats discard a slot. */
    private static byte[] rowOf(int slot) {
        byte[] key = Arrays.copyOf(StorageKeys.bucketOf(slot, RowKind.FENCE), StorageKeys.SUBJECT_AT + 1);
        key[StorageKeys.SUBJECT_AT] = 'l';
        return key;
    }

    static boolean isRow(byte[] key) {
        return StorageKeys.kind(key) == RowKind.FENCE && Arrays.equals(key, rowOf(StorageKeys.slot(key)));
    }

    static boolean isRowOfSellers(byte[] key) {
        return StorageKeys.kind(key) == RowKind.MERCHANT && Parties.isShopper(key);
    }

    static byte[] rowOfSellers(OrderId order) {
        return StorageKeys.row(
                Parties.keyOf(Names.shopper(order.getShopper())),
                RowKind.MERCHANT,
                Span.join(Span.of("s"), Span.of(order.getSerial().toByteArray())));
    }

    /** Call before each of a merchant's entries is posted. Nobody has read the events of the present millisecond. */
    void notePosting(byte[] merchant) {
        int slot = StorageKeys.slot(merchant);
        postings.note(slot);
        if (!hasLastingIds.get(slot) && areStored()) {
            put(
                    slot,
                    bySlot[slot].toBuilder()
                            .setLastingIdsFromMs(Math.max(1, group.getTimeMs()))
                            .build());
        }
    }

    public LossRecord of(int slot) {
        return bySlot[slot];
    }

    /** By slot, for any thread. */
    public List<LossRecord> snapshot() {
        return List.of(bySlot);
    }

    /** These slots go on from old data. The group's time moves on, so that all which survives is earlier than all that follows. */
    void accept(Slots slots) {
        if (areStored()) {
            long timeMs = Math.max(group.getTimeMs(), latestMs()) + 1;
            group.setTimeMs(timeMs);
            slots.stream()
                    .forEach(slot -> put(
                            slot,
                            bySlot[slot].toBuilder()
                                    .setAcceptedMs(timeMs)
                                    .setUnreconciled(true)
                                    .build()));
        }
    }

    /**
     * These slots have been opened with old copies, or empty.
     *
     * @param keptUntilMs by slot: the time before which it has all its events
     */
    void replace(Slots slots, IntToLongFunction keptUntilMs) {
        accept(slots);
        if (areStored()) {
            slots.stream()
                    .forEach(slot -> put(
                            slot,
                            bySlot[slot].toBuilder()
                                    .setReplacedMs(bySlot[slot].getAcceptedMs())
                                    .setKeptUntilMs(keptUntilMs.applyAsLong(slot))
                                    .build()));
        }
    }

    /** Does nothing unless the shipment ends an old copy. */
    void takeOldCopy(Shipment shipment, Slots opened) {
        if (shipment.getLeftMsCount() > 0 && !opened.isEmpty()) {
            int[] granted = Slots.parse(shipment.getGranted()).stream().toArray();
            replace(opened, slot -> {
                int place = Arrays.binarySearch(granted, slot);
                return place < shipment.getLeftMsCount() ? shipment.getLeftMs(place) : 0;
            });
        }
    }

    /** A slot that is frozen must not change, and is left to the next time. */
    void reconcileThrough(long timeMs) {
        unreconciled()
                .filter(slot ->
                        bySlot[slot].getAcceptedMs() <= timeMs && holdings.shardOfSlot(slot) == holdings.number())
                .forEach(slot ->
                        put(slot, bySlot[slot].toBuilder().clearUnreconciled().build()));
    }

    /** When the earliest of the losses that await it was accepted, or 0. */
    public long unreconciledMs() {
        return unreconciled()
                .mapToLong(slot -> bySlot[slot].getAcceptedMs())
                .min()
                .orElse(0);
    }

    /** When the latest loss of any slot that is here was accepted, or 0. */
    public long latestMs() {
        return Arrays.stream(bySlot).mapToLong(LossRecord::getAcceptedMs).max().orElseThrow();
    }

    /** Whether the owner may yet get entries back. It is given by any of its rows. */
    public boolean isUnreconciled(byte[] owner) {
        return bySlot[StorageKeys.slot(owner)].getUnreconciled();
    }

    /** Whether more may have become of an order of that time than its merchant knows. That is given by any of its rows. */
    boolean leaveInDoubt(byte[] merchant, long soldMs) {
        LossRecord loss = bySlot[StorageKeys.slot(merchant)];
        return loss.getUnreconciled() && soldMs <= loss.getAcceptedMs();
    }

    /** Also for a row that a move brings, or discards. */
    void put(int slot, LossRecord loss) {
        bySlot[slot] = loss;
        hasLastingIds.set(slot, loss.getLastingIdsFromMs() != 0);
        rows.put(rowOf(slot), loss.toByteArray());
    }

    void note(LostPayments payments) {
        for (LostPayments.Item payment : payments.getItemsList()) {
            Parties.keyOf(Names.merchant(payment.getMerchant()));
            InvalidRequest.unless(payment.getOrder().getSerial().size() == Names.SERIAL_BYTES, "a serial is malformed");
            holdings.requireOpen(rowOfSellers(payment.getOrder()));
        }
        for (LostPayments.Item payment : payments.getItemsList()) {
            List<String> known = sellersOf(payment.getOrder());
            if (!known.contains(payment.getMerchant())) {
                SellersRecord.Builder sellers = SellersRecord.newBuilder().addAllMerchants(known);
                rows.put(
                        rowOfSellers(payment.getOrder()),
                        sellers.addMerchants(payment.getMerchant()).build().toByteArray());
            }
        }
    }

    /** The merchants who have a sale with this id whose payment is lost. */
    public List<String> sellersOf(OrderId order) {
        return rows.get(SellersRecord.parser(), rowOfSellers(order)).getMerchantsList();
    }

    private IntStream unreconciled() {
        return IntStream.range(0, bySlot.length)
                .filter(slot ->
                        bySlot[slot].getUnreconciled() && holdings.placement().shardOfSlot(slot) == holdings.number());
    }

    private boolean areStored() {
        return group.getFormat() >= KnownCommands.LOSS_FORMAT;
    }
}
