package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.operator;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.commands.OwedFees;
import dev.tallowpay.store.table.StorageKeys;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** What merchants owe operators, until a tick sends it. There are never so many that any is sent at once. */
final class Fees {
    private record Owed(OwnerState merchant, String operator, long dueMs, List<Long> changes) {}

    private final ModelGroup group;
    private final List<Owed> owed = new ArrayList<>();

    Fees(ModelGroup group) {
        this.group = group;
    }

    static long share(long fee, long part, long whole) {
        return BigInteger.valueOf(fee)
                .multiply(BigInteger.valueOf(part))
                .divide(BigInteger.valueOf(Math.max(1, whole)))
                .longValueExact();
    }

    /** The entry has just been posted. */
    void follow(OwnerState merchant, Entry entry) {
        if (entry.getFeeChange() == 0) {
            return;
        }
        String operator =
                merchant.sale(merchant.orderOf(entry)).orElseThrow().getTerms().getOperator();
        owed.stream()
                .filter(sum -> sum.merchant().party.equals(merchant.party)
                        && sum.operator().equals(operator))
                .findAny()
                .orElseGet(() -> {
                    owed.add(new Owed(merchant, operator, group.timeMs() + OwedFees.GATHER_MILLIS, new ArrayList<>()));
                    return owed.getLast();
                })
                .changes()
                .add(entry.getFeeChange());
    }

    void sendDue() {
        List<Owed> due = owed.stream()
                .filter(sum -> sum.dueMs() <= group.timeMs())
                .sorted(Comparator.comparingLong(Owed::dueMs)
                        .thenComparing(sum -> StorageKeys.owner(sum.merchant().party), Arrays::compareUnsigned)
                        .thenComparing(Owed::operator, Names.BY_UTF8))
                .toList();
        owed.removeAll(due);
        for (Owed sum : due) {
            Entry.Builder entry = Entry.newBuilder()
                    .setKind(Entry.Kind.FEES)
                    .setTimeMs(group.timeMs())
                    .setCounterparty(sum.merchant().party)
                    .setChange(sum.changes().stream().mapToLong(Long::longValue).sum());
            if (entry.getChange() != 0) {
                group.send(Notice.newBuilder()
                        .setTo(operator(sum.operator()))
                        .setEntry(entry)
                        .build());
            }
        }
    }
}
