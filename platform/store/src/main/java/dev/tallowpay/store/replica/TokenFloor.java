package dev.tallowpay.store.replica;

import dev.tallowpay.rpc.CallContext;
import java.util.function.IntSupplier;

/**
 * The oldest token key whose calls a leader still serves. The log holds the floor, so that every later leader has it, even
 * one that is cut off from the control group. A leader asks as a write enters the log, and as a read goes to the state
 * machine, so nothing with an older key follows the entry that raises it. Use on the loop.
 */
final class TokenFloor {
    private final GroupView group;
    private final IntSupplier applied;
    /** The control group has decided it, so it holds even if the entry is lost. */
    private int asked;

    TokenFloor(GroupView group, IntSupplier applied) {
        this.group = group;
        this.applied = applied;
    }

    /** Call before the entry is appended. */
    void raise(int version) {
        asked = Math.max(asked, version);
    }

    /** By a call's {@link CallContext#tokenKey}. */
    boolean refuses(int tokenKey) {
        if (tokenKey < CallContext.NO_TOKEN_KEY) {
            // Its gateway has yet to hear that an issuer, perhaps this token's, was removed.
            return tokenKey > CallContext.providersKey(group.issuerRemovals());
        }
        return tokenKey != CallContext.NO_TOKEN_KEY
                && tokenKey < Math.max(applied.getAsInt(), Math.max(asked, group.tokenFloor()));
    }
}
