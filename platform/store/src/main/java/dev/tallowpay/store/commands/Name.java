package dev.tallowpay.store.commands;

import dev.tallowpay.store.table.StorageKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Bytes as the key of a map. Callers choose some, and could make their hashes collide. A hash map then falls back on their order. */
final class Name implements Comparable<Name> {
    final byte[] bytes;
    private final int hash;

    Name(byte[] bytes) {
        this.bytes = bytes;
        hash = StorageKeys.shortHash(bytes);
    }

    @Override
    public int compareTo(Name other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Name name && Arrays.equals(bytes, name.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
