package dev.tallowpay.store.trust;

import org.jspecify.annotations.Nullable;

/** A write that some replica has applied, and so the history that ends with it. */
final class Write {
    static final Write NONE = new Write("nothing", null);

    private final String name;
    private final @Nullable Write before;
    private final int length;

    Write(String name, @Nullable Write before) {
        this.name = name;
        this.before = before;
        length = before == null ? 0 : before.length + 1;
    }

    /** The last write that both histories have. */
    Write sharedWith(Write other) {
        Write longer = length >= other.length ? this : other;
        Write shorter = length >= other.length ? other : this;
        while (!longer.equals(shorter) && longer.before != null) {
            Write earlier = longer.before;
            longer = earlier.length >= shorter.length ? earlier : shorter;
            shorter = earlier.length >= shorter.length ? shorter : earlier;
        }
        return longer;
    }

    boolean has(Write other) {
        return sharedWith(other).equals(other);
    }

    /** Of two writes of one history. */
    Write laterOf(Write other) {
        return length >= other.length ? this : other;
    }

    @Override
    public String toString() {
        return name;
    }
}
