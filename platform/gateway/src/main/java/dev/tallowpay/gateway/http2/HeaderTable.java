package dev.tallowpay.gateway.http2;

import static io.netty.handler.codec.http2.Http2Error.COMPRESSION_ERROR;
import static io.netty.handler.codec.http2.Http2Exception.connectionError;

import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.stream.Stream;

/** The fields that a peer may name by number: HPACK's static table, and then those that it has added. */
final class HeaderTable {
    record Field(AsciiString name, AsciiString value) {
        int bytes() {
            return name.length() + value.length() + ENTRY_OVERHEAD_BYTES;
        }
    }

    private static final int ENTRY_OVERHEAD_BYTES = 32;
    private static final Field[] NONE = {};

    /** RFC 7541, appendix A. */
    private static final Field[] STATIC = Stream.of("""
                    :authority|:method=GET|:method=POST|:path=/|:path=/index.html|:scheme=http|:scheme=https|\
                    :status=200|:status=204|:status=206|:status=304|:status=400|:status=404|:status=500|\
                    accept-charset|accept-encoding=gzip, deflate|accept-language|accept-ranges|accept|\
                    access-control-allow-origin|age|allow|authorization|cache-control|content-disposition|\
                    content-encoding|content-language|content-length|content-location|content-range|content-type|\
                    cookie|date|etag|expect|expires|from|host|if-match|if-modified-since|if-none-match|if-range|\
                    if-unmodified-since|last-modified|link|location|max-forwards|proxy-authenticate|\
                    proxy-authorization|range|referer|refresh|retry-after|server|set-cookie|\
                    strict-transport-security|transfer-encoding|user-agent|vary|via|www-authenticate""".split("\\|", -1))
            .map(entry -> entry.split("=", 2))
            .map(parts -> new Field(AsciiString.cached(parts[0]), AsciiString.cached(parts.length > 1 ? parts[1] : "")))
            .toArray(Field[]::new);

    /** A ring, whose length is a power of two. The size limit keeps it to 128 entries. */
    private Field[] added = NONE;

    private int newest;
    private int count;

    private int bytes;
    private int limitBytes = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;

    /** The first index of this name in the static table, or 0 if it has none. */
    static int staticIndexOf(CharSequence name) {
        for (int i = 0; i < STATIC.length; i++) {
            if (STATIC[i].name().contentEquals(name)) {
                return i + 1;
            }
        }
        return 0;
    }

    Field get(int index) throws Http2Exception {
        if (index < 1 || index > STATIC.length + count) {
            throw connectionError(COMPRESSION_ERROR, "no header field has the index %d", index);
        }
        return index <= STATIC.length ? STATIC[index - 1] : added[slot(index - STATIC.length - 1)];
    }

    /** Whether the index names one of the last so many fields to have been added. */
    static boolean isAmongNewest(int index, int fields) {
        return index > STATIC.length && index <= STATIC.length + fields;
    }

    /** The field that will have this index once so many more have been added, if it is not evicted by them. */
    Field getAfter(int additions, int index) throws Http2Exception {
        return get(index > STATIC.length ? index - additions : index);
    }

    /** Copies the text, so that an entry does not keep a whole header block alive. */
    void add(AsciiString name, AsciiString value) {
        if (count == added.length) {
            Field[] larger = new Field[Math.max(4, 2 * count)];
            Arrays.setAll(larger, age -> age < count ? added[slot(age)] : STATIC[0]);
            added = larger;
            newest = 0;
        }
        Field field = new Field(alone(name), alone(value));
        newest = slot(-1);
        added[newest] = field;
        count++;
        bytes += field.bytes();
        evict();
    }

    void resize(int newLimitBytes) throws Http2Exception {
        if (newLimitBytes > Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE) {
            throw connectionError(COMPRESSION_ERROR, "the header table may not grow to %d bytes", newLimitBytes);
        }
        limitBytes = newLimitBytes;
        evict();
    }

    private void evict() {
        while (bytes > limitBytes) {
            int oldest = slot(--count);
            bytes -= added[oldest].bytes();
            added[oldest] = STATIC[0];
        }
    }

    private int slot(int age) {
        return (newest + age) & (added.length - 1);
    }

    private static AsciiString alone(AsciiString text) {
        return text.isEntireArrayUsed() ? text : new AsciiString(text.toByteArray(), false);
    }
}
