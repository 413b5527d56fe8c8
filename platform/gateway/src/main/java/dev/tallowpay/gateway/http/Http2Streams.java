package dev.tallowpay.gateway.http;

import io.netty.util.collection.IntObjectHashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A connection's open streams, by id. It makes no object for each, since the collector copies all that a waiting request keeps. */
final class Http2Streams {
    private final IntObjectHashMap<Http2Stream> byKey = new IntObjectHashMap<>();
    private final int oddFactor = ThreadLocalRandom.current().nextInt() | 1;

    /** Its body usually comes next. */
    private @Nullable Http2Stream newest;

    @Nullable
    Http2Stream get(int id) {
        return newest != null && newest.id == id ? newest : byKey.get(keyOf(id));
    }

    void add(Http2Stream stream) {
        newest = stream;
        byKey.put(keyOf(stream.id), stream);
    }

    void remove(Http2Stream stream) {
        newest = newest != null && newest.id == stream.id ? null : newest;
        byKey.remove(keyOf(stream.id));
    }

    int size() {
        return byKey.size();
    }

    List<Http2Stream> snapshot() {
        return List.copyOf(byKey.values());
    }

    /** One to one. The map places a key by its low bits, so ids in a row, or ones that a caller picks, would pile up. */
    private int keyOf(int id) {
        int mixed = id * oddFactor;
        mixed = (mixed ^ (mixed >>> 16)) * oddFactor;
        return mixed ^ (mixed >>> 16);
    }
}
