package dev.tallowpay.store.recent;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.OrderStep;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.RestoreHold;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.history.SoughtKey;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.table.StorageKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Searches sealed history for what a command needs. Any thread may, and none waits: it throws {@link NotInMemory}. */
public record Recall(History history) {
    /** The places in the list of those for which {@link #of} may find anything. Their misses of the cache overlap. */
    public BitSet mayHaveKeysOf(List<FlatCheckout> checkouts) {
        List<SoughtKey> keys = new ArrayList<>(checkouts.size());
        for (FlatCheckout checkout : checkouts) {
            byte[] shopper = checkout.shopper();
            keys.add(
                    new SoughtKey(StorageKeys.slot(shopper), StorageKeys.subject(shopper), Span.of(checkout.serial())));
        }
        return history.mayHaveKeys(keys);
    }

    public Recalled of(FlatCheckout checkout) {
        return mayHaveKeysOf(List.of(checkout)).isEmpty()
                ? Recalled.getDefaultInstance()
                : history.key(Names.shopper(Parties.idOf(checkout.shopper()).text()), checkout.keyText());
    }

    public Recalled of(Command command) {
        if (command.hasFence()) {
            return key(
                    Names.shopper(command.getFence().getShopper()),
                    command.getFence().getKey());
        }
        if (command.hasRestoreHold()) {
            RestoreHold hold = command.getRestoreHold();
            return order(RequestChecks.check(hold), orderOf(hold));
        }
        if (command.getReconcile().hasRestore()) {
            OrderEntry lost = RequestChecks.check(command.getReconcile().getRestore());
            Recalled order = order(lost.getOwner(), orderOf(lost));
            return ownKeyOf(lost)
                    .map(key -> order.toBuilder()
                            .mergeFrom(key(lost.getOwner(), key.getText()))
                            .build())
                    .orElse(order);
        }
        if (!command.hasWrite()) {
            return Recalled.getDefaultInstance();
        }
        Write write = command.getWrite();
        Recalled key = key(write.getOwner(), write.getKey().getText());
        OrderId order = orderOf(write);
        if (order == null || key.getKeyCase() != Recalled.KeyCase.KEY_NOT_SET) {
            return key;
        }
        return order(write.getOwner(), order);
    }

    private Recalled order(Party owner, OrderId order) {
        Recalled.Builder recalled = Recalled.newBuilder();
        for (Event event : history.orders(owner, List.of(order)).getFirst().events()) {
            recalled.addOrder(event.toBuilder()
                    .setEntry(OrderStep.withoutKeys(event.getEntry())
                            .clearLines()
                            .clearReference()
                            .clearTransitMs()));
        }
        return recalled.build();
    }

    public Recalled key(Party owner, Text key) {
        Recalled found = history.key(owner, Names.text(Names.spell(RequestChecks.checkText(key))));
        // An entry that was restored after a loss has both a key and a time in transit, and no command may have the
        // second.
        return found.getEntry().getTransitMs() == 0
                ? found
                : found.toBuilder()
                        .setEntry(found.getEntry().toBuilder().clearTransitMs())
                        .build();
    }

    public static OrderId orderOf(RestoreHold hold) {
        return requireNonNull(SealedOrder.orderOf(SaleLines.partyOf(hold), hold.getEntry()));
    }

    /** The key under which the entry's owner has asked for that step, if it has. A funder's is the one that it has referred. */
    public static Optional<Key> ownKeyOf(OrderEntry side) {
        Key key = side.getEntry().getStatus().getKey();
        if (side.getOwner().hasMerchant()) {
            return Optional.of(key).filter(Key::hasText);
        }
        return Referrals.originOf(key.getText())
                .filter(origin -> side.getOwner().equals(Names.operator(origin.operator())))
                .map(origin -> key.toBuilder().setText(Names.text(origin.key())).build());
    }

    public static OrderId orderOf(OrderEntry entry) {
        return requireNonNull(SealedOrder.orderOf(entry.getOwner(), entry.getEntry()));
    }

    public static @Nullable OrderId orderOf(Write write) {
        return switch (write.getKindCase()) {
            case REFUND -> write.getRefund().getOrder();
            case CAPTURE -> write.getCapture().getOrder();
            case VOID_HOLD -> write.getVoidHold();
            case FUND -> write.getFund().getOrder();
            default -> null;
        };
    }
}
