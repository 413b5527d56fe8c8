package dev.tallowpay.store.rows;

import java.util.Arrays;

/** Numbers of cells. Unlike a {@link java.util.BitSet}, it knows its size, and never searches as a number is removed. */
final class CellSet {
    private static final int WORD_BITS = Integer.numberOfTrailingZeros(Long.SIZE);

    private final long[] words;
    private int size;

    /** Just after the one that was last taken. */
    private int hand;

    CellSet(int mostCells) {
        words = new long[Math.ceilDiv(mostCells, Long.SIZE)];
    }

    int size() {
        return size;
    }

    boolean has(int cell) {
        return size > 0 && (wordOf(cell) & (1L << cell)) != 0;
    }

    long wordOf(int cell) {
        return words[cell >>> WORD_BITS];
    }

    /** One that it lacks. */
    void add(int cell) {
        words[cell >>> WORD_BITS] |= 1L << cell;
        size++;
    }

    /** One that it has. */
    void remove(int cell) {
        words[cell >>> WORD_BITS] &= ~(1L << cell);
        size--;
    }

    /** The first that is not below this one, or {@link Cells#NONE}. */
    int next(int from) {
        long ahead = -1L << from;
        for (int word = from >>> WORD_BITS; word < words.length; word++, ahead = -1L) {
            if ((words[word] & ahead) != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(words[word] & ahead);
            }
        }
        return Cells.NONE;
    }

    /** Removes the next one, going round and round. It must not be empty. */
    int take() {
        int word = hand / Long.SIZE;
        long ahead = words[word] & (-1L << hand);
        while (ahead == 0) {
            word = (word + 1) % words.length;
            ahead = words[word];
        }
        int cell = word * Long.SIZE + Long.numberOfTrailingZeros(ahead);
        hand = (cell + 1) % (words.length * Long.SIZE);
        remove(cell);
        return cell;
    }

    /** Of a set that has none in common with this one. */
    void addAll(CellSet other) {
        if (other.size > 0) {
            for (int i = 0; i < words.length; i++) {
                words[i] |= other.words[i];
            }
            size += other.size;
        }
    }

    void removeAll(CellSet other) {
        for (int i = 0; i < words.length && other.size > 0; i++) {
            size -= Long.bitCount(words[i] & other.words[i]);
            words[i] &= ~other.words[i];
        }
    }

    void clear() {
        if (size > 0) {
            Arrays.fill(words, 0);
            size = 0;
        }
    }
}
