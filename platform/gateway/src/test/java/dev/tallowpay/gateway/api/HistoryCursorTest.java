package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.EventDigests;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCursorTest {
    @Test
    void aStoredCursorKeepsItsMeaning() {
        Entry refund = Entry.newBuilder()
                .setKind(Entry.Kind.REFUND)
                .setTimeMs(1_000)
                .setChange(-100)
                .setSerial(ByteString.copyFromUtf8("twelve bytes"))
                .setCounterparty(Names.shopper("ann"))
                .build();
        var cursor = new HistoryCursor(7, EventDigests.of(refund));

        assertThat(cursor.spell()).isEqualTo("7-6e40fa1ff2a6bccd");
        assertThat(HistoryCursor.parse(cursor.spell())).contains(cursor);
    }

    @Test
    void soDoesOneOfAnEarlierRelease() {
        var cursor = new HistoryCursor(7, EventDigests.NONE);

        assertThat(HistoryCursor.parse("7")).contains(cursor);
        assertThat(cursor.spell()).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-7", "7-", "7-0123", "7-0123456789abcdeg", "7-0123456789abcdef0"})
    void aMangledOneIsRefused(String text) {
        assertThat(HistoryCursor.parse(text)).isEmpty();
    }
}
