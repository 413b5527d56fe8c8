package dev.tallowpay.store.commands;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.moves.Moves;
import dev.tallowpay.store.recent.Recall;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.FlatNotice;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.Sends;
import dev.tallowpay.store.rows.Accounts;
import dev.tallowpay.store.rows.ExpiringKeys;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells which rows applying a command would read from the disk. Any thread may ask, and none waits for the applying one:
 * it looks only at the filter and at the caches' indexes, as they happen to stand. So it can be wrong, which costs time
 * and never changes an answer.
 */
public record CommandFetches(
        Rows rows,
        Accounts accounts,
        Holdings holdings,
        ExpiringKeys keys,
        OpenHolds holds,
        RevokedTokens revoked,
        Upkeep upkeep,
        Moves moves) {
    /** The places in the list of those for which {@link #of} may give any. Their misses of the cache overlap. */
    public BitSet mayHaveAnyFor(List<FlatCheckout> checkouts) {
        int count = checkouts.size();
        long[] keyRows = new long[count];
        long[] owners = new long[2 * count];
        for (int i = 0; i < count; i++) {
            FlatCheckout checkout = checkouts.get(i);
            keyRows[i] = checkout.keyRowHash();
            owners[i] = checkout.payer().hash();
            owners[count + i] =
                    holdings.mayHold(checkout.merchant()) ? checkout.payee().hash() : owners[i];
        }
        boolean[] used = new boolean[count];
        boolean[] cold = new boolean[owners.length];
        rows.mayExist(keyRows, count, used);
        accounts.mayBeOnDisk(owners, owners.length, cold);

        BitSet any = new BitSet(count);
        for (int i = 0; i < count; i++) {
            FlatCheckout checkout = checkouts.get(i);
            if (used[i]
                    || cold[i]
                    || cold[count + i]
                    || checkout.reservation() != 0
                    || checkout.clearsCart()
                    || checkout.clearsBought()
                    || revoked.spilledRowOf(checkout.shopper()) != null) {
                any.set(i);
            }
        }
        return any;
    }

    public List<Fetch> of(FlatCheckout checkout) {
        List<Fetch> fetches = new ArrayList<>(0);
        key(checkout.shopper(), checkout.serial(), fetches);
        checkout(
                checkout.shopper(),
                checkout.merchant(),
                checkout.reservation(),
                checkout.clearsCart() || checkout.clearsBought(),
                fetches);
        return fetches;
    }

    public List<Fetch> of(Command command) {
        List<Fetch> fetches = new ArrayList<>();
        switch (command.getKindCase()) {
            case WRITE -> write(command.getWrite(), fetches);
            case RESERVE ->
                command.getReserve()
                        .getLinesList()
                        .forEach(line -> product(merchant(command.getReserve().getMerchant()), line.getSku(), fetches));
            case FENCE ->
                row(
                        Fences.rowOf(
                                shopper(command.getFence().getShopper()),
                                merchant(command.getFence().getMerchant())),
                        fetches);
            case DELIVER -> fetches.addAll(of(Sends.of(command.getDeliver())));
            case BARRED ->
                command.getBarred()
                        .getItemsList()
                        .forEach(item -> row(Restrictions.rowOf(merchant(item.getMerchant()), item.getSku()), fetches));
            case REPRIEVE ->
                command.getReprieve().getUnjudgedList().forEach(id -> row(Reprieves.rowOf(merchant(id)), fetches));
            case TICK -> fetches.addAll(upkeep.fetches());
            case MOVE -> fetches.addAll(moves.fetchesFor(command.getMove()));
            default -> {}
        }
        return fetches;
    }

    private void write(Write write, List<Fetch> fetches) {
        byte[] owner = Parties.keyOf(write.getOwner());
        key(
                owner,
                Names.serial(RequestChecks.checkText(write.getKey().getText())).toByteArray(),
                fetches);
        Checkout checkout = write.getCheckout();
        switch (write.getKindCase()) {
            case CHECKOUT ->
                checkout(
                        owner,
                        merchant(checkout.getMerchant()),
                        checkout.getReservation(),
                        checkout.getClearCart() || checkout.getClearBought(),
                        fetches);
            case TOP_UP -> {
                payment(owner, shopper(write.getTopUp().getShopper()), fetches);
                row(Pledges.rowOf(owner), fetches);
            }
            case PAYOUT ->
                payment(owner, Parties.keyOf(Names.operator(write.getPayout().getOperator())), fetches);
            case REFUND -> payment(owner, shopper(write.getRefund().getOrder().getShopper()), fetches);
            case REFER -> {
                row(owner, fetches);
                row(Pledges.rowOf(owner), fetches);
            }
            case CAPTURE, VOID_HOLD, FUND -> {
                if (write.hasFund()) {
                    row(Parties.keyOf(Names.operator(write.getFund().getOperator())), fetches);
                }
                byte[] row = OpenHolds.rowOf(owner, requireNonNull(Recall.orderOf(write)));
                fetches.add(new Fetch(Fetch.Kind.RECORD, () -> holds.fetch(row)));
            }
            case REVOKE -> revocation(Parties.keyOf(write.getRevoke()), fetches);
            case CHANGE_STOCK -> edit(owner, write.getChangeStock().getSku(), fetches);
            case CHANGE_PRICE -> edit(owner, write.getChangePrice().getSku(), fetches);
            case PUT_PRODUCT -> edit(owner, write.getPutProduct().getSku(), fetches);
            case REMOVE_PRODUCT -> edit(owner, write.getRemoveProduct(), fetches);
            case ADD_TO_CART, SET_CART_LINE, REMOVE_FROM_CART -> row(StorageKeys.row(owner, RowKind.EDITS), fetches);
            default -> {}
        }
    }

    public List<Fetch> of(Sends[] parcels) {
        List<Fetch> fetches = new ArrayList<>();
        Set<ByteString> fetched = new HashSet<>();
        for (Sends parcel : parcels) {
            long[] owners = parcel.ownersHashes();
            boolean[] cold = new boolean[owners.length];
            accounts.mayBeOnDisk(owners, owners.length, cold);
            for (int i = 0; i < cold.length; i++) {
                FlatNotice send = parcel.notices().get(i);
                if (cold[i] && !send.isProbe() && fetched.add(ByteString.copyFrom(send.owner()))) {
                    row(send.owner(), fetches);
                }
            }
        }
        return fetches;
    }

    private void checkout(byte[] shopper, byte[] merchant, long reservation, boolean clearsCart, List<Fetch> fetches) {
        payment(shopper, merchant, fetches);
        if (reservation != 0) {
            row(Fences.rowOf(shopper, merchant), fetches);
        }
        if (clearsCart) {
            row(StorageKeys.row(shopper, RowKind.EDITS), fetches);
        }
    }

    private void payment(byte[] payer, byte[] payee, List<Fetch> fetches) {
        row(payer, fetches);
        row(payee, fetches);
    }

    private void edit(byte[] merchant, String sku, List<Fetch> fetches) {
        product(merchant, sku, fetches);
        row(Restrictions.rowOf(merchant, sku), fetches);
    }

    private void product(byte[] merchant, String sku, List<Fetch> fetches) {
        row(Shelves.rowOf(merchant, sku), fetches);
        row(StorageKeys.row(merchant, RowKind.MERCHANT), fetches);
    }

    private void revocation(byte[] owner, List<Fetch> fetches) {
        byte[] spilled = revoked.spilledRowOf(owner);
        if (spilled != null) {
            row(spilled, fetches);
        }
    }

    /** What every write reads. */
    private void key(byte[] owner, byte[] serial, List<Fetch> fetches) {
        revocation(owner, fetches);
        if (rows.mayExist(ExpiringKeys.rowOf(owner, serial))) {
            fetches.add(new Fetch(Fetch.Kind.RECORD, () -> keys.fetch(owner, serial)));
        }
    }

    private void row(byte[] key, List<Fetch> fetches) {
        if (holdings.mayHold(key) && rows.mayBeOnDisk(key)) {
            fetches.add(new Fetch(Fetch.Kind.RECORD, () -> rows.fetch(key)));
        }
    }

    private static byte[] shopper(String id) {
        return Parties.keyOf(Names.shopper(id));
    }

    private static byte[] merchant(String id) {
        return Parties.keyOf(Names.merchant(id));
    }
}
