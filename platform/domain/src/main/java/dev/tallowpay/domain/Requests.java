package dev.tallowpay.domain;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import org.jspecify.annotations.Nullable;

/** A request's fingerprint, and what is wrong with its values. */
public final class Requests {
    /**
     * The change of stock that goes with a new price. A pricing node of format 4 would end at an operation that it does not know.
     * It passes this on, and no store takes it, so the attempt is refused.
     */
    public static final long NO_CHANGE = Long.MAX_VALUE;

    /** The storage format that came with offers, the feed and revocations. */
    public static final int MARKETPLACE_FORMAT = 7;

    /** The storage format from which the store checks the token and the offer of each write. */
    public static final int WARRANT_FORMAT = 8;

    private static final int FINGERPRINT_BYTES = 16;

    private Requests() {}

    /**
     * A digest of the operation alone, so the spelling of the JSON does not matter. Fingerprints are
     * kept on disk: renumbering an operation's fields would turn replays into mismatches.
     */
    public static ByteString fingerprint(Request.Builder request) {
        Request operation = request.clone()
                .clearCaller()
                .clearKey()
                .clearRequestId()
                .clearFingerprint()
                .clearWarrant()
                .build();
        return ByteString.copyFrom(fingerprint(operation.toByteArray()).toByteArray());
    }

    /** The same, of a serialised request that has nothing but its operation. */
    public static Span fingerprint(byte[] operation) {
        return Digests.sha256(Span.of(operation)).first(FINGERPRINT_BYTES);
    }

    /** What is wrong with the operation's values, in words for the caller; null if nothing is. */
    public static @Nullable String fault(RequestOrBuilder request) {
        return Operation.of(request.getOperationCase()).faultOf(request);
    }

    /** The same, for an offer that has yet to be priced. */
    public static @Nullable String offerFault(SignedOffer offer) {
        return new Checks().offer(offer).fault();
    }

    /** What is wrong with a token's subject; null if nothing is. */
    public static @Nullable String subjectFault(String subject) {
        return new Checks().subject(subject).fault();
    }
}
