package dev.tallowpay.store.digest;

import dev.tallowpay.store.digest.wire.Digest;
import java.lang.System.Logger.Level;
import java.util.Optional;

/** Keeps a replica's state in question until a majority has decided. The silence of the peer that differed decides nothing. */
public final class Dispute {
    private static final System.Logger LOG = System.getLogger(Dispute.class.getName());

    private volatile Optional<Digest> about = Optional.empty();

    /** For any thread. Empty if there is none. */
    public Optional<Digest> about() {
        return about;
    }

    /** A state that is given up takes its dispute along. */
    public void follow(Verdict verdict, boolean stateGivenUp) {
        Optional<Digest> now = verdict.disputed()
                .or(() -> about.filter(open -> verdict.upheld().stream().noneMatch(shared -> settles(shared, open))))
                .filter(_ -> !stateGivenUp);
        if (now.isPresent() && about.isEmpty()) {
            LOG.log(
                    Level.ERROR,
                    "The state differs from a peer''s in its {0}, and answers nobody unless a majority shares it",
                    Verdict.describe(now.get()));
        }
        about = now;
    }

    private static boolean settles(Digest shared, Digest open) {
        return shared.getPartValue() == open.getPartValue() && shared.getIndex() >= open.getIndex();
    }
}
