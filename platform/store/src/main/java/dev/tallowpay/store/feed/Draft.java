package dev.tallowpay.store.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.FeedEvent;
import dev.tallowpay.store.api.v4.FeedEvents;
import dev.tallowpay.store.api.v4.FeedWitness;
import dev.tallowpay.store.recent.Posted;
import dev.tallowpay.store.table.Records;
import org.jspecify.annotations.Nullable;

/** The events of a page that is being filled. */
final class Draft {
    private final FieldWriter out = new FieldWriter();
    private int room;
    private @Nullable Posted latest;
    private boolean tied;

    Draft(int bytes) {
        room = bytes;
    }

    static int bytesOf(Posted event) {
        return event.merchant().length() + event.entry().length();
    }

    boolean isFull() {
        return room <= 0;
    }

    /** It keeps the event. */
    void add(Posted event) {
        out.begin(FeedEvents.EVENTS_FIELD_NUMBER)
                .span(FeedEvent.MERCHANT_FIELD_NUMBER, event.merchant())
                .integer(FeedEvent.SEQUENCE_FIELD_NUMBER, event.sequence())
                .presentSpan(FeedEvent.ENTRY_FIELD_NUMBER, event.entry())
                .end();
        room -= bytesOf(event);
        if (latest == null || event.postedMs() >= latest.postedMs()) {
            tied = latest != null
                    && event.postedMs() == latest.postedMs()
                    && (tied || Window.BY_BYTES.compare(event.merchant(), latest.merchant()) != 0);
            latest = event;
        }
    }

    /** Null if it is empty. */
    @Nullable
    FeedWitness witness() {
        return latest == null
                ? null
                : FeedWitness.newBuilder()
                        .setMerchant(latest.merchant().text())
                        .setSequence(latest.sequence())
                        .setDigest(EventDigests.of(Records.parse(Entry.parser(), latest.entry())))
                        .setPostedMs(latest.postedMs())
                        .setTied(tied)
                        .build();
    }

    ByteString finish() {
        Span events = out.lend();
        return UnsafeByteOperations.unsafeWrap(events.array(), events.offset(), events.length());
    }
}
