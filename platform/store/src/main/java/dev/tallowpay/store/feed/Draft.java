package dev.tallowpay.store.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.FeedEvent;
import dev.tallowpay.store.api.v4.FeedEvents;
import dev.tallowpay.store.api.v4.FeedWitness;
import dev.tallowpay.store.api.v4.LossRecord;
import dev.tallowpay.store.recent.Posted;
import dev.tallowpay.store.table.Records;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of a page that is being filled. */
final class Draft {
    private final List<Posted> events = new ArrayList<>();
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
        events.add(event);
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

    /** @param losses by slot */
    ByteString finish(List<LossRecord> losses) {
        FieldWriter out = new FieldWriter();
        for (Posted event : events) {
            long lastingFromMs = losses.get(
                            Names.slotOf(Names.merchant(event.merchant().text())))
                    .getLastingIdsFromMs();
            out.begin(FeedEvents.EVENTS_FIELD_NUMBER)
                    .span(FeedEvent.MERCHANT_FIELD_NUMBER, event.merchant())
                    .integer(FeedEvent.SEQUENCE_FIELD_NUMBER, event.sequence())
                    .presentSpan(FeedEvent.ENTRY_FIELD_NUMBER, event.entry())
                    .integer(
                            FeedEvent.LASTING_ID_FIELD_NUMBER,
                            lastingFromMs != 0 && event.postedMs() >= lastingFromMs ? 1 : 0)
                    .end();
        }
        Span written = out.lend();
        return UnsafeByteOperations.unsafeWrap(written.array(), written.offset(), written.length());
    }
}
