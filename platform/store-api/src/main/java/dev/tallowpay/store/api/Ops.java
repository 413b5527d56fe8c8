package dev.tallowpay.store.api;

import com.google.protobuf.ByteString;

/** The parts of a store transaction, spelled so that a business rule reads as one. */
public final class Ops {
    private Ops() {}

    public static Counter row(String name) {
        return Counter.newBuilder().setRow(name).build();
    }

    public static Condition fewerRows(String prefix, int than) {
        return Condition.newBuilder()
                .setFewerRows(Condition.FewerRows.newBuilder().setPrefix(prefix).setThan(than))
                .build();
    }

    public static Condition atLeast(Counter counter, long min) {
        return Condition.newBuilder()
                .setInRange(Condition.InRange.newBuilder().setCounter(counter).setMin(min))
                .build();
    }

    public static Condition atMost(Counter counter, long max) {
        return Condition.newBuilder()
                .setInRange(Condition.InRange.newBuilder().setCounter(counter).setMax(max))
                .build();
    }

    public static Mutation add(Counter counter, long delta) {
        return Mutation.newBuilder()
                .setAdd(Mutation.Add.newBuilder().setCounter(counter).setDelta(delta))
                .build();
    }

    public static Mutation append(int feed, ByteString entry) {
        return Mutation.newBuilder()
                .setAppend(Mutation.Append.newBuilder().setFeed(feed).setValue(entry))
                .build();
    }

    public static Read scan(String prefix, String after, int limit) {
        return Read.newBuilder()
                .setScan(
                        Read.Scan.newBuilder().setPrefix(prefix).setAfter(after).setLimit(limit))
                .build();
    }
}
