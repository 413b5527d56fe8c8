package dev.tallowpay.store.digest;

import dev.tallowpay.store.digest.wire.Digest;
import java.lang.System.Logger.Level;
import java.util.Optional;

/** Keeps a replica's state in question until a majority has decided. The silence of the peer that differed decides nothing. */
public final class Dispute {
    private static final System.Logger LOG = System.getLogger(Dispute.class.getName());

    private volatile Optional<Digest> about;

    /** @param about what was in question before a restart */
    public Dispute(Optional<Digest> about) {
        this.about = about;
    }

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

    /** A shard that answers nobody takes long to apply another run of entries, so a scan speaks for their effects too. */
    private static boolean settles(Digest shared, Digest open) {
        return shared.getIndex() >= open.getIndex()
                && (shared.getPartValue() == open.getPartValue() || open.getPart() == Digest.Part.EFFECTS);
    }
}
