package dev.tallowpay.store.commands;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Grace;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.HoldRecord;
import dev.tallowpay.store.api.v4.MerchantRecord;
import dev.tallowpay.store.api.v4.Reprieve;
import dev.tallowpay.store.api.v4.SlotsGrace;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.rows.Rows;
import dev.tallowpay.store.table.RowKind;
import dev.tallowpay.store.table.StorageKeys;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Puts off the expiry of the open holds of merchants whom an outage of the archive has kept from acting. */
public record Reprieves(Rows rows, Holdings holdings, GroupRecord.Builder group) {
    /** From the last refusal. Clients come back far sooner, and so does a job that runs every few minutes. */
    public static final Duration GRACE = Duration.ofMinutes(5);

    /** A leader takes 2 s to tell an outage from a slow read. However often it is granted, a hold gains no more than this. */
    public static final long STAY_MILLIS = 4_000;

    private static final Span ROW = Span.of("g");

    /** The merchant is given by the key of any of its rows. */
    static byte[] rowOf(byte[] merchant) {
        return StorageKeys.row(StorageKeys.ownerOf(merchant), RowKind.MERCHANT, ROW);
    }

    void grant(Reprieve reprieve) {
        List<byte[]> keptOut = openAmong(reprieve.getMerchantsList());
        List<byte[]> unjudged = openAmong(reprieve.getUnjudgedList());
        Grace.Builder grace = Grace.newBuilder().setGrantedMs(group.getTimeMs());
        for (byte[] merchant : keptOut) {
            rows.put(
                    rowOf(merchant),
                    MerchantRecord.newBuilder().setGrace(grace).build().toByteArray());
        }
        for (byte[] merchant : unjudged) {
            MerchantRecord.Builder record = rows.get(MerchantRecord.parser(), rowOf(merchant)).toBuilder();
            rows.put(
                    rowOf(merchant),
                    record.setStayedMs(group.getTimeMs()).build().toByteArray());
        }
        if (reprieve.hasAllWaitedMs()) {
            long began = group.getTimeMs() - Math.max(0, reprieve.getAllWaitedMs());
            Grace last = group.getGrace();
            group.setGrace(grace.setDueFromMs(endOf(last) >= began ? Math.min(began, last.getDueFromMs()) : began));
        }
    }

    private List<byte[]> openAmong(List<String> merchants) {
        return merchants.stream()
                .map(id -> Parties.keyOf(Names.merchant(id)))
                .filter(holdings::isOpen)
                .toList();
    }

    /** Whether the hold has run out by the group's time. */
    boolean isDue(byte[] merchant, HoldRecord hold) {
        return hold.getExpiresMs() <= group.getTimeMs() && dueMs(merchant, hold) <= group.getTimeMs();
    }

    long dueMs(byte[] merchant, HoldRecord hold) {
        MerchantRecord own = rows.get(MerchantRecord.parser(), rowOf(merchant));
        long stayedUntilMs =
                own.getStayedMs() == 0 ? 0 : Math.min(own.getStayedMs(), hold.getExpiresMs()) + STAY_MILLIS;
        long dueMs = Math.max(
                Math.max(hold.getExpiresMs(), stayedUntilMs),
                Math.max(endFor(hold, own.getGrace()), endFor(hold, group.getGrace())));
        for (SlotsGrace brought : group.getBroughtGracesList()) {
            long endMs = endFor(hold, brought.getGrace());
            if (endMs > dueMs && Slots.parse(brought.getSlots()).contains(StorageKeys.slot(merchant))) {
                dueMs = endMs;
            }
        }
        return dueMs;
    }

    /** What these slots take along. A merchant's own grace is a row, and moves as such. */
    List<SlotsGrace> inForceFor(Slots slots) {
        SlotsGrace all = SlotsGrace.newBuilder()
                .setSlots(slots.toBytes())
                .setGrace(group.getGrace())
                .build();
        return inForce(Stream.concat(Stream.of(all), group.getBroughtGracesList().stream()), slots);
    }

    /** For slots that have come. The holds that were here already gain nothing. */
    void adopt(List<SlotsGrace> graces) {
        if (!graces.isEmpty()) {
            List<SlotsGrace> kept =
                    inForce(Stream.concat(group.getBroughtGracesList().stream(), graces.stream()), holdings.held());
            group.clearBroughtGraces().addAllBroughtGraces(kept);
        }
    }

    /** Each grace once, for those of its slots that are among these. */
    private List<SlotsGrace> inForce(Stream<SlotsGrace> graces, Slots among) {
        Map<Grace, Slots> slotsOf = new LinkedHashMap<>();
        graces.filter(each -> endOf(each.getGrace()) > group.getTimeMs())
                .forEach(each -> slotsOf.merge(
                        each.getGrace(), Slots.parse(each.getSlots()).within(among), Slots::plus));
        return slotsOf.entrySet().stream()
                .filter(each -> !each.getValue().isEmpty())
                .map(each -> SlotsGrace.newBuilder()
                        .setSlots(each.getValue().toBytes())
                        .setGrace(each.getKey())
                        .build())
                .toList();
    }

    private static long endFor(HoldRecord hold, Grace grace) {
        return hold.getSoldMs() <= grace.getGrantedMs() && hold.getExpiresMs() >= grace.getDueFromMs()
                ? endOf(grace)
                : 0;
    }

    private static long endOf(Grace grace) {
        return grace.getGrantedMs() == 0 ? 0 : grace.getGrantedMs() + GRACE.toMillis();
    }
}
