package dev.tallowpay.rpc.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Holds the reader and the writer against protobuf's own encoder. */
class FieldsTest {
    private final Random random = new Random(1);
    private final FieldWriter writer = new FieldWriter();

    @Test
    void nestedMessagesAreWrittenAsProtobufWritesThem() throws IOException {
        for (int round = 0; round < 2_000; round++) {
            byte[] expected = writeBothWays(3);
            assertThat(writer.finish()).isEqualTo(expected);
        }
    }

    @Test
    void fieldsAreReadAsTheyWereWritten() {
        for (int round = 0; round < 2_000; round++) {
            long number = number();
            byte[] content = content();
            writer.begin(1).presentInteger(1, number).sint64(20, number).fixed64(3_000, number);
            FieldReader outer = new FieldReader(Span.of(
                    writer.presentSpan(4, Span.of(content)).end().integer(2, 7).finish()));

            assertThat(outer.next()).isTrue();
            FieldReader inner = new FieldReader(outer.span());
            assertThat(inner.next() && inner.number() == 1 && inner.integer() == number)
                    .isTrue();
            assertThat(inner.next() && inner.number() == 20 && inner.sint64() == number)
                    .isTrue();
            assertThat(inner.next() && inner.number() == 3_000 && inner.integer() == number)
                    .isTrue();
            assertThat(inner.next()).isTrue();
            assertThat(inner.span().toByteArray()).isEqualTo(content);
            assertThat(inner.next()).isFalse();
            assertThat(FieldReader.integerOf(outer.span(), 3_000)).isEqualTo(number);
            assertThat(FieldReader.sint64Of(outer.span(), 20)).isEqualTo(number);
            assertThat(FieldReader.spanOf(outer.span(), 4).toByteArray()).isEqualTo(content);
            assertThat(FieldReader.has(outer.span().toByteArray(), 5)).isFalse();
            assertThat(outer.next() && outer.integer() == 7 && !outer.next()).isTrue();
        }
    }

    @Test
    void zerosAndEmptySpansAreLeftOut() {
        writer.integer(1, 0).sint64(2, 0).fixed64(3, 0).span(4, Span.EMPTY);

        assertThat(writer.finish()).isEmpty();
    }

    @Test
    void aFieldThatRunsPastItsMessageIsRefused() {
        byte[] message = writer.span(1, Span.of("text")).finish();

        for (int length = 1; length < message.length; length++) {
            assertThatRuntimeException().isThrownBy(new FieldReader(new Span(message, 0, length))::next);
            Span cut = new Span(message, 0, length);
            assertThatRuntimeException().isThrownBy(() -> FieldReader.spanOf(cut, 1));
        }
    }

    private byte[] writeBothWays(int depth) throws IOException {
        var bytes = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        for (int count = random.nextInt(6); count > 0; count--) {
            int field = 1 + random.nextInt(1 << random.nextInt(20));
            long number = number();
            byte[] content = content();
            switch (random.nextInt(depth > 0 ? 6 : 4)) {
                case 0 -> {
                    out.writeInt64(field, number);
                    writer.integer(field, number);
                }
                case 1 -> {
                    out.writeSInt64(field, number);
                    writer.sint64(field, number);
                }
                case 2 -> {
                    out.writeFixed64(field, number);
                    writer.fixed64(field, number);
                }
                case 3 -> {
                    out.writeByteArray(field, content);
                    writer.presentSpan(field, Span.of(content));
                }
                default -> {
                    writer.begin(field);
                    out.writeByteArray(field, writeBothWays(depth - 1));
                    writer.end();
                }
            }
        }
        out.flush();
        return bytes.toByteArray();
    }

    /** Of any length, and never zero. */
    private long number() {
        return (random.nextLong() >> random.nextInt(Long.SIZE)) | 1;
    }

    private byte[] content() {
        byte[] content = new byte[random.nextInt(1 << random.nextInt(16))];
        random.nextBytes(content);
        return content;
    }
}
