package dev.tallowpay.store.history.index;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.store.history.records.FilterRecord;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The filter of all sealed keys of a few slots. It is resized by filling a successor from the runs, which meanwhile gets each new
 * key too. Any thread may use it.
 */
final class RangeFilter {
    static final int SLOTS = 16;

    /** Stands for a filter without keys. */
    static final Bloom EMPTY = new Bloom(Bloom.BUCKET_BYTES, Bloom.MOST_WORDS);

    /** Stands for one that is not in memory, and passes every key. */
    static final Bloom ABSENT = new Bloom(Bloom.BUCKET_BYTES, Bloom.MOST_WORDS);

    record Shape(long bytes, int words) {}

    final int firstSlot;

    /** Held for reading while {@link #inForce} is used, so that its memory is not freed meanwhile. */
    private final StampedLock freeing;

    private final long firstBytes;
    private volatile Bloom inForce;
    private long keys;

    /** Not null while there is to be a successor. That takes its memory only once it is used. */
    private @Nullable Shape nextShape;

    private @Nullable Bloom next;
    private long nextKeys;

    /** The rest is for the keeper's thread. */
    @Nullable
    FilterRecord saved;

    /** About how many a start would have to read from the runs. */
    long unsavedKeys;

    /** It has the keys of slots that have left. */
    boolean untidy;

    /** @param keys about how many the runs have, or a negative number if they have nothing of its slots */
    RangeFilter(int firstSlot, StampedLock freeing, long firstBytes, long keys) {
        this.firstSlot = firstSlot;
        this.freeing = freeing;
        this.firstBytes = firstBytes;
        this.keys = Math.max(0, keys);
        inForce = keys < 0 ? EMPTY : ABSENT;
    }

    Bloom inForce() {
        return inForce;
    }

    synchronized long keys() {
        return keys;
    }

    long bytes() {
        Bloom bloom = inForce;
        return isReal(bloom) ? bloom.bytes() : 0;
    }

    /** For the keeper's thread. */
    synchronized void add(ItemBatch sealed) {
        if (inForce.equals(EMPTY)) {
            inForce = new Bloom(firstBytes, Bloom.MOST_WORDS);
        }
        if (isReal(inForce)) {
            inForce.addAll(sealed.keys, sealed.count);
        }
        keys += sealed.count;
        unsavedKeys += sealed.count;
        if (nextShape != null) {
            addToNext(sealed, false);
        }
    }

    synchronized void beginNext(Shape shape) {
        nextShape = shape;
        nextKeys = 0;
    }

    /** @param perhapsAgain some may be among its saved keys, and are then not counted */
    synchronized void addToNext(ItemBatch sealed, boolean perhapsAgain) {
        int unknown = next().addAll(sealed.keys, sealed.count);
        nextKeys += perhapsAgain ? unknown : sealed.count;
    }

    synchronized void addToNext(long offset, byte[] stored, int count) {
        next().addAll(offset, stored, count);
    }

    /** @param savedKeys how many came with stored bytes */
    synchronized void putNextInForce(long savedKeys) {
        keys = nextKeys + savedKeys;
        Bloom successor = keys == 0 ? EMPTY : next();
        next = keys == 0 ? next : null;
        replace(successor);
        abandonNext();
    }

    synchronized void abandonNext() {
        if (next != null) {
            next.free();
        }
        next = null;
        nextShape = null;
    }

    synchronized void close() {
        abandonNext();
        replace(ABSENT);
    }

    private Bloom next() {
        if (next == null) {
            Shape shape = requireNonNull(nextShape);
            next = new Bloom(shape.bytes, shape.words);
        }
        return next;
    }

    private void replace(Bloom successor) {
        Bloom old = inForce;
        inForce = successor;
        if (isReal(old)) {
            freeing.unlockWrite(freeing.writeLock());
            old.free();
        }
    }

    private static boolean isReal(Bloom bloom) {
        return !bloom.equals(EMPTY) && !bloom.equals(ABSENT);
    }
}
