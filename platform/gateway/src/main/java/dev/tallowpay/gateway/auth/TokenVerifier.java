package dev.tallowpay.gateway.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tallowpay.domain.Requests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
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

    /** The token is good, and speaks for this subject. */
    public record Valid(String subject) implements Check {}

    /** The token was good once. */
    public record Expired() implements Check {}

    /** The token is no good, for this reason. */
    public record Invalid(String reason) implements Check {}

    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();
    private static final Base64.Decoder DECODER = Base64.getUrlDecoder();
    private static final int SIGNATURE_CHARS = 43;
    private static final String AUDIENCE = "tallowpay";

    private final Supplier<List<byte[]>> accepted;
    private List<byte[]> keys = List.of();
    private List<Mac> macs = List.of();

    /** Issuers use one header for all their tokens, so the last good one rarely needs parsing again. */
    private byte[] goodHeader = TokenMint.HEADER.getBytes(US_ASCII);

    public TokenVerifier(TokenKeys keys) {
        this.accepted = keys.accepted();
        followRotation();
    }

    /** Checks the token that fills {@code text} from {@code start} up to {@code end}. */
    public Check check(byte[] text, int start, int end, long nowEpochMillis) {
        int headerEnd = start;
        while (headerEnd < end && text[headerEnd] != '.') {
            headerEnd++;
        }
        int claimsEnd = end - SIGNATURE_CHARS - 1;
        if (claimsEnd <= headerEnd || text[claimsEnd] != '.') {
            return new Invalid("the token is not a JWT signed with HS256");
        }
        if (!signedByUs(text, start, claimsEnd, end)) {
            return new Invalid("the token was not signed with this cluster's key");
        }
        try {
            if (!Arrays.equals(text, start, headerEnd, goodHeader, 0, goodHeader.length)) {
                if (!declaresPlainHs256(text, start, headerEnd)) {
                    return new Invalid("the token's header must have alg HS256 and no crit");
                }
                goodHeader = Arrays.copyOfRange(text, start, headerEnd);
            }
            return checkClaims(text, headerEnd + 1, claimsEnd, nowEpochMillis / 1000.0);
        } catch (IOException | IllegalArgumentException e) {
            return new Invalid("the token's header and claims must be JSON objects in base64url, without padding");
        }
    }

    private boolean signedByUs(byte[] text, int start, int claimsEnd, int end) {
        followRotation();
        for (Mac mac : macs) {
            mac.update(text, start, claimsEnd - start);
            // Comparing the encoded form leaves a signature only one spelling.
            if (MessageDigest.isEqual(ENCODER.encode(mac.doFinal()), Arrays.copyOfRange(text, claimsEnd + 1, end))) {
                return true;
            }
        }
        return false;
    }

    @SuppressWarnings("ReferenceEquality") // The list is replaced when the keys change.
    private void followRotation() {
        List<byte[]> current = accepted.get();
        if (current != keys) {
            keys = current;
            macs = current.stream().map(Hs256::mac).toList();
        }
    }

    private static boolean declaresPlainHs256(byte[] text, int start, int end) throws IOException {
        boolean hs256 = false;
        try (JsonParser header = open(text, start, end)) {
            for (String name = header.nextFieldName(); name != null; name = header.nextFieldName()) {
                header.nextToken();
                if (name.equals("crit")) {
                    return false;
                } else if (name.equals("alg")) {
                    hs256 = header.getText().equals("HS256");
                }
                header.skipChildren();
            }
            checkEnd(header);
        }
        return hs256;
    }

    private static Check checkClaims(byte[] text, int start, int end, double nowSeconds) throws IOException {
        @Nullable String subject = null;
        double expiry = Double.NaN;
        double notBefore = 0;
        boolean forUs = true;
        try (JsonParser claims = open(text, start, end)) {
            for (String name = claims.nextFieldName(); name != null; name = claims.nextFieldName()) {
                JsonToken value = claims.nextToken();
                switch (name) {
                    case "sub" -> subject = value == JsonToken.VALUE_STRING ? claims.getText() : null;
                    case "exp" -> expiry = seconds(claims);
                    case "nbf" -> notBefore = seconds(claims);
                    case "aud" -> forUs = namesUs(claims);
                    default -> {}
                }
                claims.skipChildren();
            }
            checkEnd(claims);
        }
        if (subject == null || Double.isNaN(expiry) || Double.isNaN(notBefore)) {
            return new Invalid("the token needs a string sub and a numeric exp, and any nbf must be numeric");
        }
        if (!forUs) {
            return new Invalid("the token is meant for another service: its aud does not name " + AUDIENCE);
        }
        String fault = Requests.subjectFault(subject);
        if (fault != null) {
            return new Invalid(fault);
        }
        if (nowSeconds >= expiry) {
            return new Expired();
        }
        return nowSeconds >= notBefore ? new Valid(subject) : new Invalid("the token is not valid yet");
    }

    private static boolean namesUs(JsonParser claims) throws IOException {
        if (claims.currentToken() != JsonToken.START_ARRAY) {
            return claims.getText().equals(AUDIENCE);
        }
        boolean named = false;
        while (claims.nextToken() != JsonToken.END_ARRAY) {
            named |= claims.getText().equals(AUDIENCE);
            claims.skipChildren();
        }
        return named;
    }

    private static void checkEnd(JsonParser parser) throws IOException {
        if (parser.nextToken() != null) {
            throw new IOException("more follows the object");
        }
    }

    private static double seconds(JsonParser claims) throws IOException {
        return switch (claims.currentToken()) {
            case VALUE_NUMBER_INT -> claims.getNumberValue().doubleValue();
            case VALUE_NUMBER_FLOAT -> claims.getDoubleValue();
            default -> Double.NaN;
        };
    }

    private static JsonParser open(byte[] text, int start, int end) throws IOException {
        if (end > start && text[end - 1] == '=') {
            throw new IOException("padded");
        }
        ByteBuffer json = DECODER.decode(ByteBuffer.wrap(text, start, end - start));
        JsonParser parser = JSON.createParser(UTF_8.newDecoder().decode(json).toString());
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new IOException("not an object");
        }
        return parser;
    }
}
