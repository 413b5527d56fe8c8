package dev.tallowpay.store.history;

import dev.tallowpay.store.api.StoreLimits;

/** Entries of one owner that follow each other, and the end from which they are read. */
public record EntryRange(long first, int count, boolean newestFirst) {
    /** A read stops at about so many stored bytes. That fills a page, even if the entries' keys are left out of it. */
    public static final int READ_BYTES = StoreLimits.PAGE_BYTES * 5 / 4;

    public long last() {
        return first + count - 1;
    }

    public boolean has(long sequence) {
        return sequence >= first && sequence <= last();
    }

    /** Of the entry that is read after so many others. */
    public long sequenceAt(int place) {
        return newestFirst ? last() - place : first + place;
    }

    /** Those that are read first. */
    public EntryRange atMost(long most) {
        int kept = (int) Math.min(count, most);
        return new EntryRange(newestFirst ? first + count - kept : first, kept, newestFirst);
    }

    /** What is left when so many have been read. */
    public EntryRange after(int read) {
        return new EntryRange(newestFirst ? first : first + read, count - read, newestFirst);
    }
}
