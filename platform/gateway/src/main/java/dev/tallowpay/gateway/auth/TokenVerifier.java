package dev.tallowpay.gateway.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tallowpay.domain.Requests;
import dev.tallowpay.gateway.bytes.Words;
import dev.tallowpay.gateway.json.JsonCursor;
import dev.tallowpay.gateway.json.JsonCursor.Kind;
import dev.tallowpay.gateway.json.MalformedJson;
import dev.tallowpay.gateway.json.Names;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.store.api.RevocationLists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Checks HS256 JWTs. The signature is checked first, always as HS256, so nothing that a stranger wrote is parsed
 * and a token has no say in how it is verified. Not thread-safe.
 */
public final class TokenVerifier {
    /** What a token amounts to. */
    public sealed interface Check {}

    /**
     * The token is good, and speaks for this subject until that Unix time.
     *
     * @param issuedAtS 0 if it does not say
     * @param withdrawn whether its provider's key, or that provider, has been removed since. Any thread may ask
     */
    public record Valid(
            String subject,
            int keyVersion,
            long expiresAtMillis,
            long issuedAtS,
            boolean readOnly,
            BooleanSupplier withdrawn)
            implements Check {
        /** The store refuses the cluster's own keys once they are retired. */
        @SuppressWarnings("UnnecessaryLambda") // Equal tokens must have the same.
        private static final BooleanSupplier NEVER = () -> false;

        public Valid(String subject, int keyVersion, long expiresAtMillis, long issuedAtS, boolean readOnly) {
            this(subject, keyVersion, expiresAtMillis, issuedAtS, readOnly, NEVER);
        }

        public Valid(String subject, int keyVersion, long expiresAtMillis) {
            this(subject, keyVersion, expiresAtMillis, 0, false);
        }

        /** Whether it lies in the future is for the store's clock to say. */
        public static long issuedAtS(double iat) {
            return Math.clamp((long) iat, 0, RevocationLists.LATEST_ISSUE_S);
        }
    }

    /** The same, found only after a wait for its provider's keys, or through a pause. All who waited hear so together. */
    public record Delayed(Valid valid) implements Check {}

    /** The token was good once. */
    public record Expired() implements Check {}

    /** The token is no good, for this reason. */
    public record Invalid(String reason) implements Check {}

    /**
     * The token may be good, but cannot be checked now, nor for at least that long. Only a provider's ends so.
     *
     * @param claimed the subject that it names, which nothing proves; null if it was not read
     */
    public record Undecided(
            Cause cause,
            String reason,
            long waitNanos,
            @Nullable String claimed) implements Check {}

    private static final Names HEADER = new Names("alg", "crit");
    private static final Names CLAIMS = new Names("sub", "exp", "nbf", "aud", "iat", "scope", "scp");
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
    private static final Base64.Decoder DECODER = Base64.getUrlDecoder();
    private static final int SIGNATURE_CHARS = 43;
    private static final String AUDIENCE = "tallowpay";

    private final Supplier<List<TokenKeys.Key>> accepted;
    private final byte[] signature = new byte[SIGNATURE_CHARS];
    private List<TokenKeys.Key> keys = List.of();
    private List<Mac> macs = List.of();

    /** Issuers use one header for all their tokens, so the last good one rarely needs parsing again. */
    private byte[] goodHeader = TokenMint.HEADER.getBytes(US_ASCII);

    public TokenVerifier(TokenKeys keys) {
        this.accepted = keys.accepted();
        followRotation();
    }

    /** Those of RS256 and ES256 are longer. */
    public static boolean hasOwnSignatureLength(byte[] text, int start, int end) {
        int claimsEnd = end - SIGNATURE_CHARS - 1;
        return claimsEnd >= start && text[claimsEnd] == '.';
    }

    /** Checks the token that fills {@code text} from {@code start} up to {@code end}. */
    public Check check(byte[] text, int start, int end, long nowEpochMillis) {
        int guess = start + goodHeader.length;
        boolean usual = guess < end
                && text[guess] == '.'
                && Arrays.equals(text, start, guess, goodHeader, 0, goodHeader.length);
        int headerEnd = usual ? guess : start;
        while (headerEnd < end && text[headerEnd] != '.') {
            headerEnd++;
        }
        int claimsEnd = end - SIGNATURE_CHARS - 1;
        if (claimsEnd <= headerEnd || text[claimsEnd] != '.') {
            return new Invalid("the token is not a JWT signed with HS256");
        }
        TokenKeys.Key signer = signer(text, start, claimsEnd);
        if (signer == null) {
            return new Invalid("the token was not signed with this cluster's key");
        }
        try {
            if (!usual) {
                if (!declaresPlainHs256(text, start, headerEnd)) {
                    return new Invalid("the token's header must have alg HS256 and no crit");
                }
                goodHeader = Arrays.copyOfRange(text, start, headerEnd);
            }
            return checkClaims(text, headerEnd + 1, claimsEnd, nowEpochMillis / 1000.0, signer.version());
        } catch (MalformedJson | IllegalArgumentException e) {
            return new Invalid("the token's header and claims must be JSON objects in base64url, without padding");
        }
    }

    private TokenKeys.@Nullable Key signer(byte[] text, int start, int claimsEnd) {
        followRotation();
        for (int at = 0; at < macs.size(); at++) {
            Mac mac = macs.get(at);
            mac.update(text, start, claimsEnd - start);
            ENCODER.encode(mac.doFinal(), signature);
            // Comparing the encoded form leaves a signature only one spelling.
            if (isSignature(signature, text, claimsEnd + 1)) {
                return keys.get(at);
            }
        }
        return null;
    }

    /** Takes as long wherever they differ. The last word overlaps the one before it. */
    private static boolean isSignature(byte[] expected, byte[] text, int start) {
        long difference = 0;
        for (int word = 0; word < SIGNATURE_CHARS; word += Long.BYTES) {
            int at = Math.min(word, SIGNATURE_CHARS - Long.BYTES);
            difference |= Words.at(expected, at) ^ Words.at(text, start + at);
        }
        return difference == 0;
    }

    @SuppressWarnings("ReferenceEquality") // The list is replaced when the keys change.
    private void followRotation() {
        List<TokenKeys.Key> current = accepted.get();
        if (current != keys) {
            keys = current;
            macs = current.stream().map(key -> Hs256.mac(key.secret())).toList();
        }
    }

    private static boolean declaresPlainHs256(byte[] text, int start, int end) throws MalformedJson {
        boolean hs256 = false;
        JsonCursor header = open(text, start, end);
        while (header.nextMember()) {
            switch (header.name(HEADER)) {
                case "crit" -> {
                    return false;
                }
                case "alg" -> hs256 = "HS256".equals(string(header));
                default -> header.skip();
            }
        }
        checkEnd(header);
        return hs256;
    }

    private static Check checkClaims(byte[] text, int start, int end, double nowSeconds, int keyVersion)
            throws MalformedJson {
        @Nullable String subject = null;
        double expiry = Double.NaN;
        double notBefore = 0;
        double issuedAt = 0;
        Scopes scopes = Scopes.UNRESTRICTED;
        boolean forUs = true;
        JsonCursor claims = open(text, start, end);
        while (claims.nextMember()) {
            switch (claims.name(CLAIMS)) {
                case "sub" -> subject = string(claims);
                case "exp" -> expiry = seconds(claims);
                case "nbf" -> notBefore = seconds(claims);
                case "aud" -> forUs = namesUs(claims);
                case "iat" -> issuedAt = seconds(claims);
                case "scope", "scp" -> scopes = scopes.and(stringOrList(claims));
                default -> claims.skip();
            }
        }
        checkEnd(claims);
        if (subject == null || Double.isNaN(expiry) || Double.isNaN(notBefore)) {
            return new Invalid("the token needs a string sub and a numeric exp, and any nbf must be numeric");
        }
        if (!forUs) {
            return new Invalid("the token is meant for another service: its aud does not name " + AUDIENCE);
        }
        if (scopes == Scopes.MALFORMED) {
            return new Invalid(Scopes.RULE);
        }
        String fault = Requests.subjectFault(subject);
        if (fault != null) {
            return new Invalid(fault);
        }
        if (nowSeconds >= expiry) {
            return new Expired();
        }
        return nowSeconds >= notBefore
                ? new Valid(
                        subject,
                        keyVersion,
                        (long) Math.ceil(expiry * 1000),
                        Valid.issuedAtS(issuedAt),
                        scopes == Scopes.READ_ONLY)
                : new Invalid("the token is not valid yet");
    }

    private static boolean namesUs(JsonCursor claims) throws MalformedJson {
        Object audience = stringOrList(claims);
        return audience instanceof List<?> several ? several.contains(AUDIENCE) : AUDIENCE.equals(audience);
    }

    /** Whatever else stands for a string is null. */
    private static @Nullable Object stringOrList(JsonCursor json) throws MalformedJson {
        if (json.peek() != Kind.ARRAY) {
            return string(json);
        }
        List<@Nullable String> strings = new ArrayList<>();
        for (json.open(); json.nextElement(); ) {
            strings.add(string(json));
        }
        return strings;
    }

    private static @Nullable String string(JsonCursor json) throws MalformedJson {
        if (json.peek() == Kind.STRING) {
            return json.string();
        }
        json.skip();
        return null;
    }

    private static double seconds(JsonCursor json) throws MalformedJson {
        if (json.peek() == Kind.NUMBER) {
            return json.number();
        }
        json.skip();
        return Double.NaN;
    }

    private static JsonCursor open(byte[] text, int start, int end) throws MalformedJson {
        JsonCursor json = new JsonCursor(DECODER.decode(Arrays.copyOfRange(text, start, end)), 0);
        if (json.peek() != Kind.OBJECT || text[end - 1] == '=') {
            throw new IllegalArgumentException("padded, or not an object");
        }
        json.open();
        return json;
    }

    private static void checkEnd(JsonCursor json) {
        if (!json.atEnd()) {
            throw new IllegalArgumentException("more follows the object");
        }
    }
}
