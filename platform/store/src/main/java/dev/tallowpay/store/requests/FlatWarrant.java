package dev.tallowpay.store.requests;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Warrant;
import dev.tallowpay.store.api.v4.Write;
import org.jspecify.annotations.Nullable;

/** A {@link Warrant}, with its numbers unsigned, and without what only a revocation has. */
public record FlatWarrant(long issuedS, long offerKey, long offerIssuedS, boolean offerVouched, boolean ahead) {
    /** Null if it has none. */
    public static @Nullable FlatWarrant of(Write write) {
        Warrant warrant = write.getWarrant();
        return write.hasWarrant()
                ? new FlatWarrant(
                        unsigned(warrant.getIssuedS()),
                        unsigned(warrant.getOfferKey()),
                        unsigned(warrant.getOfferIssuedS()),
                        warrant.getOfferVouched(),
                        warrant.getAhead())
                : null;
    }

    static FlatWarrant read(Span warrant) {
        Fields in = new Fields(warrant);
        var read = new FlatWarrant(
                unsigned(in.number(Warrant.ISSUED_S_FIELD_NUMBER)),
                unsigned(in.number(Warrant.OFFER_KEY_FIELD_NUMBER)),
                unsigned(in.number(Warrant.OFFER_ISSUED_S_FIELD_NUMBER)),
                in.number(Warrant.OFFER_VOUCHED_FIELD_NUMBER) != 0,
                in.number(Warrant.AHEAD_FIELD_NUMBER) != 0);
        in.finish();
        return read;
    }

    /** Gateways can hear that a format is in force a moment before a group's log has it. */
    public static byte[] removedFrom(byte[] command) {
        try {
            Request request = Fields.parse(Request.parser(), command);
            if (!request.getCommand().getWrite().hasWarrant()) {
                return command;
            }
            Request.Builder without = request.toBuilder();
            without.getCommandBuilder().getWriteBuilder().clearWarrant();
            return without.build().toByteArray();
        } catch (InvalidRequest _) {
            return command;
        }
    }

    private static long unsigned(long number) {
        return Integer.toUnsignedLong((int) number);
    }
}
