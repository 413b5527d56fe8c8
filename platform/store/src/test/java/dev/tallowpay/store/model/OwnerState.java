package dev.tallowpay.store.model;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.Account;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.OrderStatus;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.ReservationRecord;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.format.KnownCommands;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** All that a group keeps of one owner, with its whole history in one list. */
final class OwnerState {
    /** @param expiresAt in the log's time; {@link #NEVER} for a key that is kept for good */
    record Settled(Key key, Decision decision, long expiresAt) {
        static final long NEVER = Long.MAX_VALUE;
    }

    final Party party;
    final List<Entry> entries = new ArrayList<>();
    final Map<Text, Settled> keys = new HashMap<>();

    /** By merchant and then by SKU. */
    final Map<String, Map<String, Integer>> cart = new TreeMap<>(Names.BY_UTF8);

    /** By merchant: the id through which its reservations are fenced. */
    final Map<String, Long> fences = new HashMap<>();

    final NavigableMap<String, ProductRecord> products = new TreeMap<>(Names.BY_UTF8);

    /** By SKU: the time for the bar that a product awaits. */
    final Map<String, Long> unbarred = new HashMap<>();

    final Map<Long, ReservationRecord> reservations = new TreeMap<>();
    final Map<OrderId, HoldRecord> holds = new HashMap<>();

    long revokedBeforeS;

    private BigInteger balance;
    private long held;
    private long lastId;
    final Map<Long, Long> pledges = new HashMap<>();
    long returnableFees;
    long pledged;

    OwnerState(Party party, long openingCredit) {
        this.party = party;
        balance = BigInteger.valueOf(party.hasShopper() ? openingCredit : 0);
    }

    /** The only way in which money changes. */
    void post(Entry entry) {
        entries.add(entry);
        balance = balance.add(BigInteger.valueOf(entry.getChange()));
        held += entry.getHeldChange();
        if (party.hasOperator() && entry.getKind() == Entry.Kind.FUNDING) {
            pledged = Math.max(0, pledged + entry.getChange());
            pledges.remove(Referrals.pledgeOf(entry.getStatus().getKey().getText()));
        }
    }

    /** What its floor counts as spent. */
    long setAside(int format) {
        return format < KnownCommands.NAMED_PLEDGE_FORMAT
                ? pledged
                : returnableFees
                        + pledges.values().stream().mapToLong(Long::longValue).sum();
    }

    boolean canPay(long amount, long floor) {
        return balance.compareTo(BigInteger.valueOf(floor + amount)) >= 0;
    }

    /** With as little carried as can be. A store may carry more, so compare the sums. */
    Account account() {
        BigInteger carried = balance.shiftRight(62).subtract(BigInteger.ONE).max(BigInteger.ZERO);
        return Account.newBuilder()
                .setBalance(balance.subtract(carried.shiftLeft(62)).longValueExact())
                .setCarried(carried.longValueExact())
                .setHeld(held)
                .setSequence(entries.size())
                .build();
    }

    long nextId(long timeMs) {
        lastId = Math.max(lastId + 1, timeMs * 1024);
        return lastId;
    }

    /** The sale as this owner has it, if it is one of the order's two parties. */
    Optional<Entry> sale(OrderId order) {
        return about(order).filter(entry -> entry.getKind() == Entry.Kind.ORDER).findFirst();
    }

    OrderStatus status(OrderId order) {
        Entry sale = sale(order).orElseThrow();
        OrderStatus.Builder atFirst = OrderStatus.newBuilder();
        if (sale.getTerms().getCard()) {
            atFirst.setState(OrderStatus.State.UNFUNDED);
        } else if (sale.getHoldS() > 0) {
            atFirst.setState(OrderStatus.State.HELD);
        } else {
            atFirst.setCaptured(Math.abs(sale.getChange() + sale.getFeeChange()))
                    .setFee(sale.getTerms().getFee());
        }
        return about(order)
                .filter(Entry::hasStatus)
                .map(Entry::getStatus)
                .max(Comparator.comparingLong(OrderStatus::getVersion))
                .orElse(atFirst.build());
    }

    OrderId orderOf(Entry entry) {
        return OrderId.newBuilder()
                .setShopper((party.hasShopper() ? party : entry.getCounterparty()).getShopper())
                .setSerial(entry.getSerial())
                .build();
    }

    private Stream<Entry> about(OrderId order) {
        return entries.stream()
                .filter(entry -> entry.getSerial().equals(order.getSerial())
                        && orderOf(entry).equals(order));
    }
}
