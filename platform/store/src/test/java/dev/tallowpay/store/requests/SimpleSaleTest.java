package dev.tallowpay.store.requests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.state.Build;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** What is written in place is what any movement's entries and notice would be. */
class SimpleSaleTest {
    private static final long TIME_MS = 1_800_000_000_000L;

    @Property(tries = 300, seed = "7")
    void hasTheSameBytesAtAnyLength(
            @ForAll @IntRange(max = 100) int lines,
            @ForAll @IntRange(min = 1, max = 200) int idBytes,
            @ForAll boolean offered) {
        Owner shopper = Owner.of(Names.shopper("s".repeat(idBytes)));
        Owner merchant = Owner.of(Names.merchant("m".repeat(idBytes)));
        Entry.Builder own = Entry.newBuilder()
                .setCounterparty(Names.merchant("m".repeat(idBytes)))
                .setChange(-1_000)
                .setKey(Build.key("k"))
                .setSerial(Names.serial(Build.key("k").getText()));
        for (int line = 0; line < lines; line++) {
            own.addLines(Build.line("x".repeat(idBytes % 64 + 1), 1, 5));
        }
        if (offered) {
            own.setTerms(Terms.newBuilder()
                    .setOperator("market")
                    .setTotal(1_000)
                    .setFee(30)
                    .setExpiresMs(TIME_MS));
        }
        Movement sale = Movement.of(own);
        Step step = new Step(GroupRecord.newBuilder().setTimeMs(TIME_MS).setLogTimeMs(77));
        FlatEntry merchants = sale.othersEntry(new Scratch(), TIME_MS, shopper);
        byte[] out = new byte[sale.mostEntryBytes()];

        assertThat(sale.isSimpleSale() && merchants.isSimpleSale()).isTrue();
        assertThat(Arrays.copyOf(out, sale.putOwnEntry(out, 0, TIME_MS)))
                .isEqualTo(own.setTimeMs(TIME_MS).build().toByteArray());
        assertThat(Arrays.copyOf(out, sale.putMerchantsEntry(out, 0, TIME_MS, shopper)))
                .isEqualTo(merchants.bytes().toByteArray());
        Span notice = FlatNotice.of(merchant, merchants).write(new Scratch(), 9, step);
        assertThat(FlatNotice.write(sale, shopper, new Scratch(), 9, step).toByteArray())
                .isEqualTo(notice.toByteArray());
    }
}
