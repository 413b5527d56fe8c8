package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.bytes.Literal;
import dev.tallowpay.gateway.http2.HeaderDecoder;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The few fields of a header block on which a {@link Dismissal} depends. The token, the key and the rest stay undecoded. */
final class Glance implements HeaderDecoder.Peek {
    private static final Literal METHOD = new Literal(":method");
    private static final Literal PATH = new Literal(":path");

    /** A request that has the same values here waits as long, and its caller may be told the same. */
    private static final Header[] DECISIVE = {
        Header.ATTEMPT, Header.DEADLINE_MS, Header.SPENT_SECONDS, Header.RETRY_TICKET, Header.ORIGIN
    };

    private static final int OF_METHOD = DECISIVE.length;
    private static final int OF_PATH = OF_METHOD + 1;
    private static final int OF_REQUEST_ID = OF_PATH + 1;
    private static final int[] PLACES = new int[Header.IN_REQUESTS];

    static {
        Arrays.fill(PLACES, UNWANTED);
        for (int place = 0; place < DECISIVE.length; place++) {
            PLACES[DECISIVE[place].ordinal()] = place;
        }
        PLACES[Header.REQUEST_ID.ordinal()] = OF_REQUEST_ID;
    }

    private final @Nullable AsciiString[] values = new AsciiString[OF_REQUEST_ID + 1];
    private boolean repeats;

    static Glance at(Inbound request) {
        Glance glance = new Glance();
        for (int place = 0; place < DECISIVE.length; place++) {
            glance.values[place] = request.header(DECISIVE[place]);
        }
        glance.values[OF_METHOD] = AsciiString.of(request.method());
        glance.values[OF_PATH] = AsciiString.of(request.target());
        return glance;
    }

    @Override
    public int placeOf(AsciiString name) {
        Header header = Header.inRequests(name);
        if (header != null) {
            return PLACES[header.ordinal()];
        }
        return Header.isExactly(PATH, name) ? OF_PATH : Header.isExactly(METHOD, name) ? OF_METHOD : UNWANTED;
    }

    @Override
    public void put(int place, AsciiString value) {
        repeats |= values[place] != null;
        values[place] = value;
    }

    @Nullable
    AsciiString requestId() {
        AsciiString given = values[OF_REQUEST_ID];
        return given == null ? null : Syntax.withoutPadding(given);
    }

    boolean isLike(Glance other) {
        for (int place = 0; place < OF_REQUEST_ID; place++) {
            if (!same(values[place], other.values[place])) {
                return false;
            }
        }
        return !repeats;
    }

    /** Much quicker than {@code equals}, which hashes first. */
    private static boolean same(@Nullable AsciiString one, @Nullable AsciiString other) {
        if (one == null || other == null) {
            return one == null && other == null;
        }
        int from = one.arrayOffset();
        int otherFrom = other.arrayOffset();
        return Arrays.equals(
                one.array(), from, from + one.length(), other.array(), otherFrom, otherFrom + other.length());
    }
}
