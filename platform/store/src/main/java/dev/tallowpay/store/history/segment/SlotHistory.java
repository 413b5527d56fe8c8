package dev.tallowpay.store.history.segment;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.OwnerHistory;
import dev.tallowpay.store.api.v4.SettledKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Items of one slot that all lie in one array. They are added in the order in which they were made.
 */
public final class SlotHistory implements SlotItems {
    private final SubjectSort sort = new SubjectSort();
    private byte[] bytes = {};

    /** By the items' numbers. */
    private int[] subjectsAt = {};

    private int[] subjectBytes = {};
    private int[] messagesAt = {};
    private int[] messageBytes = {};
    private long[] sequences = {};
    private int size;

    /** The owners may come in any order, each once. */
    public static SlotHistory of(List<OwnerHistory> owners) {
        List<Span> parts = new ArrayList<>();
        List<Long> sequences = new ArrayList<>();
        for (OwnerHistory owner : owners) {
            Span subject = Span.of(Names.subject(owner.getOwner()));
            for (int i = 0; i < owner.getEntriesCount(); i++) {
                parts.addAll(List.of(subject, Span.of(owner.getEntries(i).toByteArray())));
                sequences.add(owner.getFirstSequence() + i);
            }
            for (SettledKey key : owner.getKeysList()) {
                parts.addAll(List.of(subject, Span.of(key.toByteArray())));
                sequences.add(0L);
            }
        }
        SlotHistory slot = new SlotHistory();
        slot.reset(Span.join(parts.toArray(Span[]::new)).array(), sequences.size());
        for (int i = 0, at = 0; i < sequences.size(); i++) {
            int subjectBytes = parts.get(2 * i).length();
            int messageBytes = parts.get(2 * i + 1).length();
            slot.add(at, subjectBytes, sequences.get(i), at + subjectBytes, messageBytes);
            at += subjectBytes + messageBytes;
        }
        return slot;
    }

    /** Empties it, for at most so many items that lie in this array. */
    public void reset(byte[] items, int most) {
        bytes = items;
        size = 0;
        if (most > sequences.length) {
            int room = most + most / 4;
            subjectsAt = new int[room];
            subjectBytes = new int[room];
            messagesAt = new int[room];
            messageBytes = new int[room];
            sequences = new long[room];
        }
    }

    /** The sequence of a settled key is 0. */
    public void add(int subjectAt, int subjectLength, long sequence, int messageAt, int messageLength) {
        int item = size++;
        subjectsAt[item] = subjectAt;
        subjectBytes[item] = subjectLength;
        messagesAt[item] = messageAt;
        messageBytes[item] = messageLength;
        sequences[item] = sequence;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public void giveInOrder(Taker taker) throws IOException {
        sort.sort(bytes, subjectsAt, subjectBytes, sequences, size);
        for (int place = 0; place < size; place++) {
            int item = sort.itemAt(place);
            if (!sort.continuesOwner(place)) {
                taker.owner(new Span(bytes, subjectsAt[item], subjectBytes[item]));
            }
            taker.take(sequences[item], bytes, messagesAt[item], messagesAt[item] + messageBytes[item]);
        }
    }

    /** The items' numbers, which count from 0 as they were added, in the order in which they would be given. */
    public int[] numbersInOrder() {
        sort.sort(bytes, subjectsAt, subjectBytes, sequences, size);
        return IntStream.range(0, size).map(sort::itemAt).toArray();
    }
}
