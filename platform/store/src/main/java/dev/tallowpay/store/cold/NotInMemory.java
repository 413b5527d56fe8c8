package dev.tallowpay.store.cold;

import java.util.List;

/** A query that may not wait for the disk has stopped, and changed nothing. Run the fetches, and ask again. */
public final class NotInMemory extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<Fetch> fetches;

    public NotInMemory(List<Fetch> fetches) {
        super(null, null, false, false);
        this.fetches = fetches;
    }

    public NotInMemory(Fetch.Kind kind, Runnable read) {
        this(List.of(new Fetch(kind, read)));
    }

    public List<Fetch> fetches() {
        return fetches;
    }
}
