package dev.tallowpay.store.replica;

import dev.tallowpay.store.digest.OutvotedStates;
import dev.tallowpay.store.digest.Verdict;
import dev.tallowpay.store.digest.wire.Digest;
import java.io.IOException;
import java.lang.System.Logger.Level;

/**
 * How far a state can be trusted. One that is known to be damaged works on until a peer's replaces it, since the peers may
 * be no better off. If the damage is met in the middle of some work, the state is torn, and is left alone until it is
 * replaced or reopened. Only the applying thread changes this.
 */
final class StateHealth {
    private static final System.Logger LOG = System.getLogger(StateHealth.class.getName());

    private final OutvotedStates outvotedStates;
    private volatile boolean damaged;
    /** What is in memory must not be used or made durable. */
    private volatile boolean torn;

    /** A majority has another state, so this one is treated as torn, and is never reopened. */
    private volatile boolean outvoted;

    private volatile boolean keepsOutvotedState;

    StateHealth(OutvotedStates outvotedStates, boolean usable) {
        this.outvotedStates = outvotedStates;
        outvoted = outvotedStates.isMarked();
        torn = outvoted || !usable;
        damaged = torn;
    }

    boolean damaged() {
        return damaged;
    }

    boolean torn() {
        return torn;
    }

    boolean outvoted() {
        return outvoted;
    }

    boolean wasOutvoted() {
        return outvoted || keepsOutvotedState;
    }

    void markDamaged(Exception finding) {
        LOG.log(Level.ERROR, "The state is damaged, and will be replaced by a peer''s: {0}", finding.getMessage());
        damaged = true;
    }

    void tear(Exception finding) {
        markDamaged(finding);
        torn = true;
    }

    void outvote(Digest own) {
        setAside("it differs from a majority's in its " + Verdict.describe(own));
    }

    /** In favour of a state that was made from the log. */
    void giveUp(Digest disputed) {
        setAside("no majority shares its " + Verdict.describe(disputed));
    }

    private void setAside(String finding) {
        outvoted = true;
        tear(new IOException(finding + ". The old one will be kept in " + outvotedStates.kept()));
        try {
            outvotedStates.mark(finding);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "Cannot mark the state as outvoted: {0}", e.getMessage());
        }
    }

    /** It must be closed. */
    void keepOutvotedState() throws IOException {
        outvotedStates.keep();
        keepsOutvotedState = true;
    }

    void lookForKeptStates() {
        keepsOutvotedState = outvotedStates.anyKept();
    }

    void reopened() {
        torn = false;
    }

    void replaced() {
        damaged = false;
        outvoted = false;
    }
}
