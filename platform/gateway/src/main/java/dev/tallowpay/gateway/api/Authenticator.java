package dev.tallowpay.gateway.api;

import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.auth.TokenVerifier;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.bytes.Literal;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.oidc.ProviderTokens;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import io.netty.util.AsciiString;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds a request's bearer token, and has it checked as the cluster's own or as a provider's. */
final class Authenticator {
    private static final String BEARER = "Bearer ";
    private static final Literal AS_USUALLY_SPELLED = new Literal(BEARER);

    private final TokenVerifier own;
    private final Supplier<@Nullable ProviderTokens> providers;
    private final Clock clock;
    private long epochReadAt;
    private long epochMillis = System.currentTimeMillis();

    Authenticator(TokenKeys keys, Supplier<@Nullable ProviderTokens> providers, Clock clock) {
        this.own = new TokenVerifier(keys);
        this.providers = providers;
        this.clock = clock;
        this.epochReadAt = clock.nanos();
    }

    /** Null if {@code later} will be told, on this loop. */
    @Nullable
    Check check(Inbound request, Deadline deadline, Consumer<Check> later) throws BadRequest {
        AsciiString header = request.header(Header.AUTHORIZATION);
        if (header == null || !isBearer(header)) {
            throw Problem.MISSING_TOKEN.because("send the header Authorization: Bearer TOKEN");
        }
        byte[] text = header.array();
        int start = header.arrayOffset() + BEARER.length();
        int end = header.arrayOffset() + header.length();
        while (start < end && (text[start] == ' ' || text[start] == '\t')) {
            start++;
        }
        ProviderTokens theirs = providers.get();
        if (theirs == null || TokenVerifier.hasOwnSignatureLength(text, start, end)) {
            return own.check(text, start, end, epochMillis());
        }
        return theirs.check(new AsciiString(text, start, end - start, false), request, deadline, later);
    }

    private static boolean isBearer(AsciiString header) {
        return (header.length() >= BEARER.length() && AS_USUALLY_SPELLED.isAt(header.array(), header.arrayOffset()))
                || header.regionMatches(true, 0, BEARER, 0, BEARER.length());
    }

    /** Read no more often than the clock moves. */
    private long epochMillis() {
        if (clock.nanos() != epochReadAt) {
            epochReadAt = clock.nanos();
            epochMillis = System.currentTimeMillis();
        }
        return epochMillis;
    }
}
