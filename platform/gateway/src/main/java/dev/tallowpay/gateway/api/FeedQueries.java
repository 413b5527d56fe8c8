package dev.tallowpay.gateway.api;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.domain.FeedCursor;
import dev.tallowpay.domain.FeedTracks;
import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.ReadFeed;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Strand;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** Reads the feed's query, and spells its cursors: the message and its CRC-32C, in base64url. */
final class FeedQueries {
    private FeedQueries() {}

    static ReadFeed.Builder read(Target target) throws BadRequest {
        Map<String, String> parameters = target.parameters();
        BitSet slots = slotsOfPart(parameters.getOrDefault("part", ""), parameters.getOrDefault("parts", ""));
        String after = parameters.getOrDefault("after", "");
        String since = parameters.getOrDefault("since", "");
        if (after.isEmpty()) {
            Strand start = new Strand(slots, since.isEmpty() ? 0 : timeIn(since), null);
            return ReadFeed.newBuilder().setStart(Strand.joined(List.of(start)).getFirst());
        }
        if (!since.isEmpty()) {
            throw Problem.INVALID_FIELD.because("since is for the first page only, so it cannot go with after");
        }
        FeedCursor cursor = cursorIn(after);
        FeedTracks tracks = new FeedTracks(cursor).within(slots);
        if (!tracks.slots().equals(slots)) {
            throw Problem.INVALID_FIELD.because(
                    "after is a cursor of another part; give the part and parts that it came with");
        }
        return ReadFeed.newBuilder().setAfter(tracks.toCursor().toBuilder().setAtEnd(cursor.getAtEnd()));
    }

    static String spell(FeedCursor cursor) {
        byte[] message = cursor.toByteArray();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(ByteBuffer.allocate(message.length + Integer.BYTES)
                        .put(message)
                        .putInt(checksumOf(message, message.length))
                        .array());
    }

    private static FeedCursor cursorIn(String text) throws BadRequest {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            int length = bytes.length - Integer.BYTES;
            if (length > 0
                    && length <= Limits.MAX_FEED_CURSOR_BYTES
                    && ByteBuffer.wrap(bytes).getInt(length) == checksumOf(bytes, length)) {
                FeedCursor cursor = FeedCursor.parser().parseFrom(bytes, 0, length);
                if (FeedTracks.isWellFormed(cursor)) {
                    return cursor;
                }
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            throw Paging.badCursor();
        }
        throw Paging.badCursor();
    }

    private static BitSet slotsOfPart(String partText, String partsText) throws BadRequest {
        if (partText.isEmpty() != partsText.isEmpty()) {
            throw Problem.INVALID_FIELD.because("part and parts go together");
        }
        long parts = partsText.isEmpty() ? 1 : Texts.wholeNumber(partsText);
        if (parts < 1 || parts > Placement.SLOTS) {
            throw Problem.INVALID_FIELD.because("parts must be from 1 to " + Placement.SLOTS);
        }
        long part = partText.isEmpty() ? 0 : Texts.wholeNumber(partText);
        if (part < 0 || part >= parts) {
            throw Problem.INVALID_FIELD.because("part must be from 0 to " + (parts - 1));
        }
        return FeedTracks.slotsOfPart((int) part, (int) parts);
    }

    private static long timeIn(String text) throws BadRequest {
        try {
            return Math.max(0, OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeException | ArithmeticException _) {
            throw Problem.INVALID_FIELD.because("since must be a time such as 2027-01-05T13:00:00Z");
        }
    }

    private static int checksumOf(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
