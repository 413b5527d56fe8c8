package dev.tallowpay.store.history.segment;

import java.util.Arrays;

/**
 * A stable radix sort of a slot's items by their subjects, eight bytes at a time, with each owner's entries before its keys.
 * It deals by only those bits that differ, since most names begin alike. Its arrays are used again.
 */
final class SubjectSort {
    /** So few are put in order by insertion. */
    private static final int FEW = 12;

    private static final int MOST_DIGIT_BITS = 8;

    /** By place: the item's number, and the bytes that are being compared. */
    private int[] order = {};

    private long[] words = {};
    private int[] dealtOrder = {};
    private long[] dealtWords = {};
    private boolean[] continuesOwner = {};
    private final int[] ends = new int[1 << MOST_DIGIT_BITS];

    private byte[] bytes = {};
    private int[] subjectsAt = {};
    private int[] subjectBytes = {};
    private long[] sequences = {};

    /** The arrays are by the items' numbers. The sequence of a key is 0. */
    void sort(byte[] all, int[] offsets, int[] lengths, long[] itsSequences, int count) {
        bytes = all;
        subjectsAt = offsets;
        subjectBytes = lengths;
        sequences = itsSequences;
        if (order.length < count) {
            order = new int[offsets.length];
            words = new long[offsets.length];
            dealtOrder = new int[offsets.length];
            dealtWords = new long[offsets.length];
            continuesOwner = new boolean[offsets.length];
        }
        for (int place = 0; place < count; place++) {
            order[place] = place;
        }
        Arrays.fill(continuesOwner, 0, count, false);
        if (count > 1) {
            sortSubjects(0, count, 0);
        }
    }

    int itemAt(int place) {
        return order[place];
    }

    /** Whether the item before it has the same subject. */
    boolean continuesOwner(int place) {
        return continuesOwner[place];
    }

    /** They agree in so many bytes. Past their ends they count as zeros. */
    private void sortSubjects(int from, int until, int depth) {
        if (!readWords(from, until, depth)) {
            sortByLengthAndKind(from, until);
            return;
        }
        sortWords(from, until);
        long[] sorted = words;
        for (int first = from, end; first < until; first = end) {
            long word = sorted[first];
            end = first + 1;
            while (end < until && sorted[end] == word) {
                end++;
            }
            if (end - first > 1) {
                sortSubjects(first, end, depth + Long.BYTES);
            }
        }
    }

    private void sortByLengthAndKind(int from, int until) {
        for (int place = from; place < until; place++) {
            words[place] = 2L * subjectBytes[order[place]] + (sequences[order[place]] == 0 ? 1 : 0);
        }
        sortWords(from, until);
        for (int place = from + 1; place < until; place++) {
            continuesOwner[place] = (words[place] ^ words[place - 1]) <= 1;
        }
    }

    /** So that they compare as signed numbers. False if no subject is that long. */
    private boolean readWords(int from, int until, int depth) {
        boolean any = false;
        for (int place = from; place < until; place++) {
            int item = order[place];
            int left = subjectBytes[item] - depth;
            any |= left > 0;
            words[place] =
                    Long.reverseBytes(left > 0 ? Chunks.at(bytes, subjectsAt[item] + depth, left) : 0) ^ Long.MIN_VALUE;
        }
        return any;
    }

    private void sortWords(int from, int until) {
        if (dealRoughly(from, until)) {
            insert(from, until);
        }
    }

    /** Afterwards no word is more than a few places from its own. False if all are the same. */
    private boolean dealRoughly(int from, int until) {
        long differing = 0;
        for (int place = from + 1; place < until; place++) {
            differing |= words[place] ^ words[from];
        }
        if (differing != 0 && until - from > FEW) {
            int bits = Math.min(MOST_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(until - from));
            int spare = Math.max(0, Long.bitCount(differing) - bits);
            long digit = Long.expand(-1L << spare, differing);
            deal(from, until, digit);
            for (int first = from; first + FEW < until; ) {
                first = dealAgainIfCrowded(first, until, digit);
            }
        }
        return differing != 0;
    }

    /** Returns the next place at which a crowded bucket may begin. */
    private int dealAgainIfCrowded(int first, int until, long digit) {
        if (((words[first] ^ words[first + FEW]) & digit) != 0) {
            return first + 1;
        }
        int end = first + FEW + 1;
        while (end < until && ((words[first] ^ words[end]) & digit) == 0) {
            end++;
        }
        dealRoughly(first, end);
        return end;
    }

    private void deal(int from, int until, long digit) {
        int buckets = 1 << Long.bitCount(digit);
        int[] next = ends;
        Arrays.fill(next, 0, buckets, 0);
        for (int place = from; place < until; place++) {
            next[(int) Long.compress(words[place] ^ Long.MIN_VALUE, digit)]++;
        }
        for (int bucket = 0, start = from; bucket < buckets; bucket++) {
            int size = next[bucket];
            next[bucket] = start;
            start += size;
        }
        for (int place = from; place < until; place++) {
            int to = next[(int) Long.compress(words[place] ^ Long.MIN_VALUE, digit)]++;
            dealtWords[to] = words[place];
            dealtOrder[to] = order[place];
        }
        System.arraycopy(dealtWords, from, words, from, until - from);
        System.arraycopy(dealtOrder, from, order, from, until - from);
    }

    private void insert(int from, int until) {
        long[] sorted = words;
        int[] items = order;
        for (int place = from + 1; place < until; place++) {
            long word = sorted[place];
            if (word < sorted[place - 1]) {
                int item = items[place];
                int to = place;
                for (; to > from && word < sorted[to - 1]; to--) {
                    sorted[to] = sorted[to - 1];
                    items[to] = items[to - 1];
                }
                sorted[to] = word;
                items[to] = item;
            }
        }
    }
}
