package dev.tallowpay.gateway.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A connection's open streams, by id. Ids count upwards, so those in a row lie side by side in a ring, where one request leaves
 * the next one's place in the cache. Only a stream that is still open when the ring comes round to it gets an object of its own.
 */
final class Http2Streams {
    private static final int LEAST_PLACES = 2;

    private @Nullable Http2Stream[] ring = new Http2Stream[LEAST_PLACES];

    /** It stays quick whatever ids a caller picks. */
    private @Nullable Map<Integer, Http2Stream> displaced;

    private int size;

    @Nullable
    Http2Stream get(int id) {
        Http2Stream found = ring[placeOf(id)];
        if (found != null && found.id == id) {
            return found;
        }
        return displaced == null ? null : displaced.get(id);
    }

    /** Its id must be new. */
    void add(Http2Stream stream) {
        if (2 * size >= ring.length) {
            List<Http2Stream> open = snapshot();
            ring = new Http2Stream[2 * ring.length];
            displaced = null;
            open.forEach(this::put);
        }
        put(stream);
        size++;
    }

    private void put(Http2Stream stream) {
        Http2Stream older = ring[placeOf(stream.id)];
        if (older != null) {
            displaced = displaced == null ? new HashMap<>() : displaced;
            displaced.put(older.id, older);
        }
        ring[placeOf(stream.id)] = stream;
    }

    void remove(Http2Stream stream) {
        if (stream.equals(ring[placeOf(stream.id)])) {
            ring[placeOf(stream.id)] = null;
            size--;
        } else if (displaced != null && displaced.remove(stream.id, stream)) {
            size--;
        }
    }

    int size() {
        return size;
    }

    List<Http2Stream> snapshot() {
        List<Http2Stream> open = new ArrayList<>(displaced == null ? List.of() : displaced.values());
        for (Http2Stream stream : ring) {
            if (stream != null) {
                open.add(stream);
            }
        }
        return open;
    }

    /** A caller's ids are odd. */
    private int placeOf(int id) {
        return (id >>> 1) & (ring.length - 1);
    }
}
