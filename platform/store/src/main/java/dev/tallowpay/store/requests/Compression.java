package dev.tallowpay.store.requests;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.tallowpay.rpc.wire.Span;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Zstandard, for any thread. Making a context costs about as much as an entry's frame, so they are kept: as many as were
 * ever in use at once, with under 1 MiB outside the heap each.
 */
final class Compression {
    /** Shorter matches and a larger table save a thirtieth of the bytes, and take a quarter longer. */
    private static final int SHORTEST_MATCH = 7;

    private static final int TABLE_BITS = 10;

    private static final Deque<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressCtx> EXPANDERS = new ConcurrentLinkedDeque<>();

    private Compression() {}

    /** Returns the length of the frame. There must be room for the longest. */
    static int compress(Span text, byte[] out, int at) {
        ZstdCompressCtx context = COMPRESSORS.pollFirst();
        if (context == null) {
            context = new ZstdCompressCtx()
                    .setLevel(1)
                    .setMinMatch(SHORTEST_MATCH)
                    .setHashLog(TABLE_BITS);
        }
        try {
            return context.compressByteArray(out, at, out.length - at, text.array(), text.offset(), text.length());
        } finally {
            COMPRESSORS.addFirst(context);
        }
    }

    /** Throws {@link InvalidRequest} unless the frame has just so many bytes. */
    static Span expand(Span frame, int textBytes) {
        byte[] text = new byte[textBytes];
        ZstdDecompressCtx context = EXPANDERS.pollFirst();
        if (context == null) {
            context = new ZstdDecompressCtx();
        }
        try {
            Fields.check(textBytes
                    == context.decompressByteArray(text, 0, textBytes, frame.array(), frame.offset(), frame.length()));
            return Span.of(text);
        } catch (ZstdException _) {
            throw Fields.malformed();
        } finally {
            EXPANDERS.addFirst(context);
        }
    }
}
