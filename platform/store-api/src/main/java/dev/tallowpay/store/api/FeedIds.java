package dev.tallowpay.store.api;

import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.FeedEvent;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Readers drop the events whose ids they have had, so an event's id must never change. */
public final class FeedIds {
    private FeedIds() {}

    /**
     * From format 8 it has what the step's maker decided, and nothing of where or when it was posted. A credit that is delivered or
     * restored again after a loss is then the same event.
     */
    public static String of(FeedEvent event) {
        Entry entry = event.getEntry();
        String name = event.getLastingId()
                ? HexFormat.of().formatHex(Names.serialOfSpelling(stepOf(entry)))
                : event.getSequence() + "-" + HexFormat.of().toHexDigits(EventDigests.of(entry));
        return name + "." + event.getMerchant();
    }

    private static byte[] stepOf(Entry entry) {
        byte[] shopper = Names.subject(entry.getCounterparty()).getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(5 * Long.BYTES + entry.getSerial().size() + shopper.length)
                .putLong(entry.getKindValue())
                .putLong(entry.getTimeMs())
                .putLong(entry.getStatus().getVersion())
                .putLong(entry.getStatus().getCaptured())
                .putLong(entry.getStatus().getRefunded())
                .put(entry.getSerial().toByteArray())
                .put(shopper)
                .array();
    }
}
