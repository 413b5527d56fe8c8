package dev.tallowpay.store.cold;

import java.util.List;
import java.util.function.Supplier;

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

    public boolean needsArchive() {
        return fetches.stream().anyMatch(fetch -> fetch.kind() == Fetch.Kind.ARCHIVED);
    }

    /** For a thread that may wait for the disk: runs the fetches itself until the question has its answer. */
    public static <T> T await(Supplier<T> question) {
        while (true) {
            try {
                return question.get();
            } catch (NotInMemory e) {
                e.fetches().forEach(fetch -> fetch.read().run());
            }
        }
    }
}
