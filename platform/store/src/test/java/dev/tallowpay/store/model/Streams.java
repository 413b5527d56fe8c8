package dev.tallowpay.store.model;

import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Pulled;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.Progress;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A group's numbered streams of notices to and from the others. */
final class Streams {
    private final int number;

    /** By destination, and then by sequence: those that are not acknowledged. */
    private final Map<Integer, NavigableMap<Long, Notice>> outbox = new TreeMap<>();

    private final Map<Integer, Long> sent = new HashMap<>();
    private final Map<Integer, Long> received = new HashMap<>();
    private long passedOn;

    Streams(int number) {
        this.number = number;
    }

    void add(int destination, Notice notice) {
        outbox.computeIfAbsent(destination, _ -> new TreeMap<>()).put(sent.merge(destination, 1L, Long::sum), notice);
    }

    void notePassedOn() {
        passedOn++;
    }

    Pulled pull() {
        Pulled.Builder pulled = Pulled.newBuilder();
        outbox.forEach((destination, notices) -> {
            if (!notices.isEmpty()) {
                pulled.addParcelsBuilder()
                        .setSource(number)
                        .setDestination(destination)
                        .setFirstSequence(notices.firstKey())
                        .addAllSends(notices.values().stream()
                                .map(Notice::toByteString)
                                .toList());
            }
        });
        return pulled.build();
    }

    Receipts deliver(Deliver deliver, Consumer<Notice> arrive) {
        Receipts.Builder receipts = Receipts.newBuilder();
        for (Parcel parcel : deliver.getParcelsList()) {
            long through = received.getOrDefault(parcel.getSource(), 0L);
            for (int i = 0; i < parcel.getSendsCount(); i++) {
                if (parcel.getFirstSequence() + i == through + 1) {
                    through++;
                    arrive.accept(Trusted.parse(Notice.parser(), parcel.getSends(i)));
                }
            }
            received.put(parcel.getSource(), through);
            receipts.addReceiptsBuilder()
                    .setSource(parcel.getSource())
                    .setDestination(number)
                    .setThroughSequence(through);
        }
        return receipts.build();
    }

    void acknowledge(Receipts receipts) {
        for (Receipt receipt : receipts.getReceiptsList()) {
            outbox.getOrDefault(receipt.getDestination(), new TreeMap<>())
                    .headMap(receipt.getThroughSequence(), true)
                    .clear();
        }
    }

    Progress progress(long timeMs) {
        long earliest = outbox.values().stream()
                .flatMap(notices -> notices.values().stream())
                .filter(Notice::hasEntry)
                .mapToLong(notice -> notice.getEntry().getTimeMs())
                .reduce(timeMs, Math::min);
        return Progress.newBuilder()
                .setSentBeforeMs(earliest)
                .setPassedOn(passedOn)
                .addAllGroups(outbox.keySet())
                .build();
    }
}
