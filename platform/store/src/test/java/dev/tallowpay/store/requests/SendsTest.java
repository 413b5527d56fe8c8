package dev.tallowpay.store.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.OrderLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendsTest {
    private final Random random = new Random(1);
    private int longestReference = 65_600;

    /** The longer references repeat so much that the text is stored as it is, and fewer fit in a message. */
    @ParameterizedTest
    @CsvSource({"201, 2000", "65600, 900"})
    void packingKeepsEveryNoticeAndItsChecksum(int referenceBytes, int notices) {
        longestReference = referenceBytes;
        for (int checked = 0; checked < 2_000; checked += notices) {
            Parcel sent = parcelOf(notices);
            Parcel packed = Sends.of(sent).packed();

            assertThat(packed.getSendsCount()).as("left as they came").isBetween(notices / 6, notices / 2);
            assertThat(describe(Sends.of(packed))).isEqualTo(describe(Sends.of(sent)));
        }
    }

    @Test
    void aPackedParcelWithAnyBitChangedOrASendMissingIsInvalid() {
        Parcel packed = Sends.of(parcelOf(8)).packed();
        List<Parcel> damaged =
                new ArrayList<>(List.of(packed.toBuilder().clearSends().build()));
        for (int at = 0; at < Math.min(500, packed.getPacked().size()); at++) {
            byte[] bytes = packed.getPacked().toByteArray();
            bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            damaged.add(packed.toBuilder().setPacked(ByteString.copyFrom(bytes)).build());
        }
        damaged.forEach(parcel -> assertThatThrownBy(() -> Sends.of(parcel)).isInstanceOf(InvalidRequest.class));
    }

    @Test
    void aParcelAsFormat8PackedItIsReadAlike() {
        Parcel.Builder sent = Parcel.newBuilder();
        for (int i = 0; i < 3; i++) {
            Notice.Builder notice =
                    Notice.newBuilder().setTo(Names.merchant("m" + i)).setEpoch(7);
            Entry.Builder sale = Entry.newBuilder()
                    .setTimeMs(1000)
                    .setCounterparty(Names.shopper("s"))
                    .setChange(9)
                    .setSerial(Names.serial(Names.text("k" + i)));
            sent.addSends((i == 1 ? notice.setRelease(5) : notice.setEntry(sale))
                    .build()
                    .toByteString());
        }
        Parcel logged = Parcel.newBuilder()
                .addSends(sent.getSends(1))
                .setPacked(ByteString.fromHex("03000000010700000000000000e80300000000000002020fb8da393c25795b80250900"
                        + "0000180007010c6d3010d00f1a030a01732012320c24ce023d585c7b4e2adca6db00020203faea81d2883c4b66a709"
                        + "000000180007010c6d3210d00f1a030a01732012320cefe047a8c2e5ba2d4be0e5ee9660d384"))
                .build();

        assertThat(describe(Sends.of(logged))).isEqualTo(describe(Sends.of(sent.build())));
    }

    private Parcel parcelOf(int sends) {
        Parcel.Builder parcel = Parcel.newBuilder();
        for (int i = 0; i < sends; i++) {
            Notice.Builder notice = Notice.newBuilder()
                    .setTo(seldom() ? Names.shopper(name(247)) : Names.merchant(name(246)))
                    .setEpoch(-random.nextInt(2))
                    .setLogTimeMs(i);
            parcel.addSends((seldom() ? notice.setRelease(1) : notice.setEntry(entry()))
                    .build()
                    .toByteString());
        }
        return parcel.build();
    }

    private Entry.Builder entry() {
        return Entry.newBuilder()
                .setKind(seldom() ? Entry.Kind.PAYOUT : Entry.Kind.ORDER)
                .setTimeMs(random.nextInt(2) * 1_800_000_000_000L)
                .setCounterparty(seldom() ? Names.operator(name(246)) : Names.shopper(name(247)))
                .setChange(seldom() ? 1L << random.nextInt(30, 33) : random.nextInt(-1, 300))
                .setHeldChange(seldom() ? 1 : 0)
                .setSerial(seldom() ? ByteString.EMPTY : Names.serial(Names.text(name(9))))
                .addAllLines(Stream.generate(this::line)
                        .limit(seldom() ? 100 : random.nextInt(3))
                        .toList())
                .setReference("r".repeat(seldom() ? random.nextInt(longestReference - 200, longestReference) : 1))
                .setHoldS(seldom() ? 1 : 0)
                .setReservation(seldom() ? 1 : 0);
    }

    private OrderLine line() {
        return OrderLine.newBuilder()
                .setSku(seldom() ? "" : name(140))
                .setQuantity(random.nextInt(200))
                .setPrice(seldom() ? 0 : random.nextLong(1L << random.nextInt(1, 30)))
                .build();
    }

    private String name(int longest) {
        return random.ints(seldom() ? longest - random.nextInt(9) : random.nextInt(1, longest), 'a', 'z')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private boolean seldom() {
        return random.nextInt(12) == 0;
    }

    private static List<List<Object>> describe(Sends sends) {
        List<List<Object>> all = new ArrayList<>();
        for (FlatNotice notice : sends.notices()) {
            List<Object> one = new ArrayList<>(List.of(
                    sends.checksumOf(all.size()),
                    Arrays.toString(notice.owner()),
                    notice.to().role(),
                    notice.to().hash(),
                    notice.epoch(),
                    notice.release()));
            FlatEntry entry = notice.entry();
            if (entry != null) {
                one.addAll(List.of(entry.kind(), entry.timeMs(), entry.change(), entry.heldChange()));
                one.addAll(List.of(entry.holdS(), entry.reservation(), entry.tailBytes()));
                for (Span span : List.of(entry.bytes(), entry.counterparty(), entry.serial())) {
                    one.add(ByteString.copyFrom(span.toByteArray()));
                }
            }
            all.add(one);
        }
        return all;
    }
}
