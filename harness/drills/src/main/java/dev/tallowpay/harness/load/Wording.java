package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.load.http.Ascii;
import dev.tallowpay.harness.load.http.Outgoing;
import dev.tallowpay.harness.load.http.Outgoing.Header;
import dev.tallowpay.rpc.Trace;
import java.util.UUID;

/** Writes what all of a lane's requests have: body, token, trace and key. */
final class Wording {
    private final Outgoing request = new Outgoing();
    private final Tokens tokens;
    private final Asks asks;

    Wording(Asks asks, Tokens tokens) {
        this.asks = asks;
        this.tokens = tokens;
    }

    /** The result is valid until the next call. An altered body is a different request under the same key, or the same offer under another. */
    Outgoing request(Ask ask, long id, boolean altered, Trace trace) {
        Ascii body = request.begin(ask.method(), ask.path());
        if (ask.basket()) {
            asks.writeBasket(ask.record(), body);
        }
        body.add(ask.bodyStart());
        if (ask.alterable()) {
            body.decimal(ask.record().getAmount() + (altered ? 1 : 0)).add('}');
        }
        tokens.write(ask.caller(), request.header(Header.AUTHORIZATION).add("Bearer "));
        request.header(Header.TRACEPARENT)
                .add("00-")
                .hex(trace.high())
                .hex(trace.low())
                .add("-0000000000000001-00");
        if (ask.paysOffer() && !altered) {
            request.header(Header.IDEMPOTENCY_KEY).add(ask.record().getOfferId());
        } else if (ask.kind().write()) {
            write(Names.key(id), request.header(Header.IDEMPOTENCY_KEY));
        }
        return request;
    }

    /** As {@link UUID#toString}. */
    static void write(UUID key, Ascii out) {
        long high = key.getMostSignificantBits();
        long low = key.getLeastSignificantBits();
        out.hex(high >>> 32, 8)
                .add('-')
                .hex(high >>> 16, 4)
                .add('-')
                .hex(high, 4)
                .add('-');
        out.hex(low >>> 48, 4).add('-').hex(low >>> 32, 4).hex(low, 8);
    }
}
