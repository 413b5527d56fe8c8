package dev.tallowpay.store.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.fence.LogClock;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.InvalidRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedEntriesTest {
    private static final long STAMP_NANOS = 5_000_000;

    private final Random random = new Random(1);
    private final EntryWriter writer = new EntryWriter();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 9, 400})
    void anEntryGivesBackTheVeryBytesOfTheCommandsThatWereInTime(int count) {
        for (int entry = 0; entry < 30; entry++) {
            List<byte[]> commands = Stream.generate(this::command).limit(count).toList();
            Fence fence = newFence();
            List<byte[]> inTime = new ArrayList<>();
            for (byte[] command : commands) {
                long spareMicros = random.nextInt(-1, 5);
                fence.expect(STAMP_NANOS + 1_000 * spareMicros);
                if (spareMicros > 0) {
                    inTime.add(command);
                }
            }
            commands.forEach(command -> writer.add(Payloads.ready(command)));
            writer.writeTo(fence, KnownCommands.PACKED_LOG_FORMAT);

            assertThat(Entries.commandsInTime(Fence.open(fence.seal(() -> STAMP_NANOS))))
                    .containsExactlyElementsOf(inTime);
        }
    }

    @Test
    void anEntryOfAnEarlierFormatIsNotPacked() {
        assertThat(entryOf(KnownCommands.PACKED_LOG_FORMAT - 1, 50).getPacked()).isEmpty();
    }

    @Test
    void columnsThatClaimToExpandWithoutBoundAreNotExpanded() {
        Batch batch = entryOf(KnownCommands.PACKED_LOG_FORMAT, 50);
        Batch swollen = batch.toBuilder()
                .setPacked(
                        ByteString.fromHex("ffffff7f").concat(batch.getPacked().substring(Integer.BYTES)))
                .build();

        assertThatThrownBy(() -> Entries.commandsInTime(swollen)).isInstanceOf(InvalidRequest.class);
    }

    @Test
    void anEntryOfOneLongCheckoutOverAndOverIsNotFarShorterThanItsRecords() {
        Request sent = Build.transfer("shopper:" + "s".repeat(240), "?".repeat(2_000), "merchant:m", 7);
        byte[] record = requireNonNull(FlatCheckout.ofRequest(sent.toByteArray(), 0, new FieldWriter()))
                .record();

        assertThat(entryOf(KnownCommands.PACKED_LOG_FORMAT, Collections.nCopies(100, record))
                        .getSerializedSize())
                .isGreaterThan(100 * record.length / 10);
    }

    private Batch entryOf(int format, int count) {
        return entryOf(format, Stream.generate(this::command).limit(count).toList());
    }

    private Batch entryOf(int format, List<byte[]> commands) {
        Fence fence = newFence();
        commands.forEach(_ -> fence.expect(Long.MAX_VALUE));
        commands.forEach(command -> writer.add(Payloads.ready(command)));
        writer.writeTo(fence, format);
        return Fence.open(fence.seal(() -> STAMP_NANOS));
    }

    private static Fence newFence() {
        return new Fence(new LogClock(0, 0));
    }

    private byte[] command() {
        Request sent = Build.changed(
                        Build.transfer("shopper:" + name(247), text(30_000), "merchant:" + name(246), 7), this::vary)
                .toBuilder()
                .setOpeningCredit(seldom() ? StoreLimits.AMOUNT : 0)
                .setAfterMs(seldom() ? 1L << 47 : random.nextInt(1_000))
                .build();
        FlatCheckout checkout = FlatCheckout.ofRequest(sent.toByteArray(), seldom() ? 9 : 0, new FieldWriter());
        return checkout == null || seldom() ? Build.tick().toByteArray() : checkout.record();
    }

    private void vary(Write.Builder write) {
        write.setEpoch(seldom() ? 0 : -1);
        write.getKeyBuilder().setFingerprint(ByteString.copyFromUtf8(seldom() ? "" : name(200)));
        if (seldom()) {
            write.getKeyBuilder().clearRequestId();
        } else {
            write.getKeyBuilder().setRequestId(Names.text(text(250)));
        }
        if (random.nextBoolean()) {
            write.getWarrantBuilder().setIssuedS(seldom() ? 0 : random.nextInt());
        }
        var checkout = write.getCheckoutBuilder()
                .setReference(seldom() ? name(20_000) : "")
                .setHoldS(seldom() ? -1 : 0)
                .setClearCart(seldom())
                .setClearBought(seldom())
                .setReservation(seldom() ? random.nextLong() : 0);
        if (seldom()) {
            checkout.setTerms(Terms.newBuilder().setOperator("o").setTotal(7));
        }
    }

    private String text(int longest) {
        return switch (random.nextInt(4)) {
            case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> "Ab-_".repeat(random.nextInt(4, 60));
            case 2 -> seldom() ? "" : "é" + random.nextInt();
            default -> name(longest);
        };
    }

    private String name(int longest) {
        return random.ints(seldom() ? longest : random.nextInt(1, Math.min(longest, 140)), '!', '0')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    private boolean seldom() {
        return random.nextInt(8) == 0;
    }
}
