package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.http2.HeaderDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.ArrayList;
import java.util.List;

/**
 * Repeats the {@link Dismissal dismissals} of one read for the requests that are like them. Past its limit a gateway does
 * this for most requests, so it opens no stream and decodes only a {@link Glance}. See journal/goodput-past-the-limit.md.
 */
final class Http2Dismissals {
    /** Enough for a shop's busiest routes. Any other request is compared with all of them. */
    private static final int MOST = 6;

    private record Kind(Glance first, long arrivedAt, Dismissal dismissal, Http2Output.Stock answer) {}

    private final Http2Output output;
    private final List<Kind> kinds = new ArrayList<>(0);

    Http2Dismissals(Http2Output output) {
        this.output = output;
    }

    boolean isEmpty() {
        return kinds.isEmpty();
    }

    /** Call once the answer itself has been sent. */
    void add(Inbound request, Outbound answer, Dismissal dismissal) {
        if (kinds.size() < MOST) {
            kinds.add(new Kind(Glance.at(request), request.arrivedAt(), dismissal, output.stock(answer)));
        }
    }

    /** Returns whether the request has been answered. If not, its block is still to be decoded. */
    boolean answer(int stream, byte[] block, HeaderDecoder decoder, long arrivedAt) throws Http2Exception {
        Glance glance = new Glance();
        HeaderDecoder.Peeked peeked = decoder.peek(block, glance);
        for (int i = 0; i < kinds.size() && peeked != HeaderDecoder.Peeked.IN_PART; i++) {
            Kind kind = kinds.get(i);
            if (kind.arrivedAt == arrivedAt && glance.isLike(kind.first)) {
                CharSequence requestId = output.fits(kind.answer) ? kind.dismissal.extendTo(glance.requestId()) : null;
                if (requestId == null) {
                    return false;
                }
                if (peeked == HeaderDecoder.Peeked.CHANGES_TABLE) {
                    decoder.skip(block);
                }
                output.repeat(kind.answer, stream, requestId);
                return true;
            }
        }
        return false;
    }

    void endRead() {
        for (int i = 0; i < kinds.size(); i++) {
            kinds.get(i).dismissal.end();
        }
        kinds.clear();
    }
}
