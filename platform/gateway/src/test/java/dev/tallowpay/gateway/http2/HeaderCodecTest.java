package dev.tallowpay.gateway.http2;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.gateway.kit.Mutations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds our HPACK against Netty's. */
class HeaderCodecTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsWhatNettyWritesWhicheverBlocksAreSkipped(boolean huffman) throws Exception {
        DefaultHttp2HeadersEncoder netty = encoder(huffman);
        HeaderDecoder ours = new HeaderDecoder();
        for (int i = 0; i < 20_000; i++) {
            if (random.nextInt(200) == 0) {
                netty.maxHeaderTableSize(random.nextInt(4_097));
            }
            Http2Headers headers = randomHeaders();
            byte[] block = encode(netty, headers);
            if (random.nextInt(3) == 0) {
                ours.skip(block);
            } else {
                assertThat(decode(ours, block)).isEqualTo(lines(headers));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeekSeesWhatDecodingDoesAndChangesNothing(boolean huffman) throws Exception {
        DefaultHttp2HeadersEncoder netty = encoder(huffman);
        HeaderDecoder ours = new HeaderDecoder();
        Set<HeaderDecoder.Peeked> met = EnumSet.noneOf(HeaderDecoder.Peeked.class);
        for (int i = 0; i < 20_000; i++) {
            if (random.nextInt(200) == 0) {
                netty.maxHeaderTableSize(random.nextInt(4_097));
            }
            Http2Headers headers = randomHeaders();
            byte[] block = encode(netty, headers);
            List<String> seen = new ArrayList<>();
            HeaderDecoder.Peeked peeked = ours.peek(block, new HeaderDecoder.Peek() {
                @Override
                public int placeOf(AsciiString name) {
                    return name.contentEquals("authorization") ? 0 : UNWANTED;
                }

                @Override
                public void put(int place, AsciiString value) {
                    seen.add(value.toString());
                }
            });
            met.add(peeked);
            if (peeked != HeaderDecoder.Peeked.IN_PART) {
                assertThat(seen)
                        .isEqualTo(headers.getAll("authorization").stream()
                                .map(String::valueOf)
                                .toList());
            }
            if (peeked != HeaderDecoder.Peeked.LEAVES_TABLE || random.nextBoolean()) {
                assertThat(decode(ours, block)).isEqualTo(lines(headers));
            }
        }
        assertThat(met).containsExactly(HeaderDecoder.Peeked.values());
    }

    @Test
    void hasNettysStaticTable() throws Exception {
        for (int index = 1; index <= 61; index++) {
            byte[] block = {(byte) (0x80 | index)};
            assertThat(decode(new HeaderDecoder(), block)).isEqualTo(decodeWithNetty(block));
        }
    }

    @Test
    void everyByteSurvivesHuffmanCoding() throws Exception {
        for (int b = 0; b < 256; b++) {
            // Short codes around it, or the encoder would find the plain text shorter.
            Http2Headers headers = new DefaultHttp2Headers(false).add("x", "0".repeat(20 + b % 8) + (char) b);
            assertThat(decode(new HeaderDecoder(), encode(encoder(true), headers)))
                    .isEqualTo(lines(headers));
        }
    }

    @Test
    void aDamagedBlockIsRejectedOrReadAsNettyReadsIt() throws Exception {
        int accepted = 0;
        for (int i = 0; i < 50_000; i++) {
            byte[] block = Mutations.of(encode(encoder(random.nextBoolean()), randomHeaders()), random);
            List<String> fields;
            try {
                fields = decode(new HeaderDecoder(), block);
            } catch (Http2Exception rejected) {
                continue;
            }
            if (fields.stream().noneMatch(field -> field.startsWith("="))) {
                assertThat(fields).containsExactlyInAnyOrderElementsOf(decodeWithNetty(block));
                accepted++;
            }
        }
        assertThat(accepted).isGreaterThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "80", // Index 0.
                "be", // The first added entry, when there is none.
                "3fe21f", // A table of 4,097 bytes.
                "8220", // A resize after a field.
                "0f", // A number cut short.
                "ffffffffff0f", // A number beyond any int.
                "010561", // A string cut short.
                "018100", // Huffman padding of zeros.
                "018207ff", // More than seven bits of padding.
                "0184ffffffff" // The end-of-string symbol.
            })
    void rejects(String hex) {
        assertThatThrownBy(() -> decode(new HeaderDecoder(), HexFormat.of().parseHex(hex)))
                .isInstanceOf(Http2Exception.class);
    }

    @Test
    void nettyReadsWhatWeWrite() throws Exception {
        HeaderEncoder ours = new HeaderEncoder();
        for (int i = 0; i < 2_000; i++) {
            Http2Headers headers = randomHeaders();
            ours.begin(i % 2 == 0);
            headers.forEach(field -> ours.add(
                    new HeaderEncoder.Name(field.getKey()),
                    random.nextBoolean() ? field.getValue() : AsciiString.of(field.getValue())));

            assertThat(decodeWithNetty(Arrays.copyOf(ours.block, ours.length))).isEqualTo(lines(headers));
        }
    }

    /** Names and values come again often enough to be indexed, and are large enough to be evicted. */
    private Http2Headers randomHeaders() {
        Http2Headers headers = new DefaultHttp2Headers(false).method("POST").path("/v1/" + random.nextInt(5));
        for (int fields = random.nextInt(8); fields > 0; fields--) {
            Random value = new Random(random.nextInt(100));
            StringBuilder text = new StringBuilder();
            value.ints(value.nextInt(300), '0', value.nextInt(4) == 0 ? 256 : 'z')
                    .forEach(c -> text.append((char) c));
            headers.add(random.nextBoolean() ? "authorization" : "x-" + random.nextInt(10), text.toString());
        }
        return headers;
    }

    private static DefaultHttp2HeadersEncoder encoder(boolean huffman) {
        return new DefaultHttp2HeadersEncoder((name, _) -> "x-0".contentEquals(name), true, 16, huffman ? 0 : 1 << 20);
    }

    private static byte[] encode(DefaultHttp2HeadersEncoder netty, Http2Headers headers) throws Http2Exception {
        ByteBuf block = Unpooled.buffer();
        netty.encodeHeaders(1, headers, block);
        return ByteBufUtil.getBytes(block);
    }

    private static List<String> decode(HeaderDecoder decoder, byte[] block) throws Http2Exception {
        List<String> fields = new ArrayList<>();
        decoder.decode(block, (name, value) -> fields.add(name + "=" + value));
        return fields;
    }

    private static List<String> decodeWithNetty(byte[] block) throws Http2Exception {
        return lines(new DefaultHttp2HeadersDecoder(false, 1 << 20).decodeHeaders(1, Unpooled.wrappedBuffer(block)));
    }

    private static List<String> lines(Http2Headers headers) {
        List<String> lines = new ArrayList<>();
        headers.forEach(field -> lines.add(field.getKey() + "=" + field.getValue()));
        return lines;
    }
}
