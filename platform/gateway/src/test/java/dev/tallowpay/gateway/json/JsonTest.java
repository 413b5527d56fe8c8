package dev.tallowpay.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallowpay.gateway.kit.Call;
import dev.tallowpay.gateway.kit.Mutations;
import dev.tallowpay.rpc.wire.Span;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Holds our reader and writer against Jackson, which wrote the first answers of releases up to 0.3.0. */
class JsonTest {
    private static final ObjectMapper JACKSON =
            new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final Names KNOWN = new Names("sku", "items", "a");
    private static final String LITERAL = "a literal";
    private static final List<String> SEEDS = List.of(
            Call.CHECKOUT,
            " {\"a\" : [ true, false, null, [], {}, -0, 0.5, -1.25e+3, 7E-2, 9223372036854775807 ]\r\n}\t",
            "[\"caf\u00e9 \ud83d\ude00\", \"\\u00e9\\ud83d\\ude00\\\"\\\\\\/\\b\\f\\n\\r\\t\", {\"\\u0061\":1}]");

    @Test
    void textInPlaceIsWrittenAsItsStringIs() {
        var json = new JsonWriter();
        for (String odd : new String[] {"", "x", "\"", "\\", "\n", "\u007f", "é", "😀"}) {
            for (int before = 0; before < 20; before++) {
                for (int after = 0; after < 10; after++) {
                    String text = "a".repeat(before) + odd + "b".repeat(after);
                    assertThat(json.begin()
                                    .member("m", Span.of("_" + text).skip(1))
                                    .finish())
                            .isEqualTo(json.begin().member("m", text).finish());
                }
            }
        }
    }

    @Property(tries = 100_000, seed = "1")
    void readsWhatJacksonReadsAndNothingElse(@ForAll Random random) {
        byte[] text = Mutations.of(SEEDS.get(random.nextInt(SEEDS.size())).getBytes(UTF_8), random);
        // Jackson refuses half a surrogate pair in a name, and we leave that to the reader.
        Assume.that(!new String(text, UTF_8).matches("(?s).*ud[8c]00.*"));

        assertThat(byUs(text)).as(new String(text, UTF_8)).isEqualTo(byJackson(text));
    }

    @Property(seed = "2")
    void wholeNumbersAreExact(@ForAll long value) throws MalformedJson {
        long read = new JsonCursor(Long.toString(value).getBytes(UTF_8), 0).wholeNumber();

        assertThat(read).isEqualTo(value == Long.MIN_VALUE ? JsonCursor.TOO_LARGE : value);
    }

    @Property(tries = 10_000, seed = "3")
    void writesTheBytesThatJacksonWrites(@ForAll Random random, @ForAll long number) throws IOException {
        String text = random.ints(random.nextInt(400), 0, 1 << (7 + random.nextInt(10)))
                .mapToObj(c -> String.valueOf((char) c))
                .collect(Collectors.joining());
        Map<String, Object> expected = new LinkedHashMap<>();
        expected.put("text", text);
        expected.put("none", List.of());
        expected.put("some", List.of(Map.of("n", number), Map.of("more", true)));
        JsonWriter json = new JsonWriter();
        json.begin().beginArray("abandoned");

        json.begin().member("text", text).beginArray("none").endArray().beginArray("some");
        json.beginObject().member("n", number).endObject();
        json.beginObject().member("more", true).endObject();

        assertThat(json.endArray().finish()).isEqualTo(JACKSON.writeValueAsBytes(expected));
    }

    private static Optional<Object> byUs(byte[] text) {
        try {
            JsonCursor checked = new JsonCursor(text, 0);
            checked.skip();
            return checked.atEnd() ? Optional.of(read(new JsonCursor(text, 0))) : Optional.empty();
        } catch (MalformedJson e) {
            return Optional.empty();
        }
    }

    private static Object read(JsonCursor json) throws MalformedJson {
        return switch (json.peek()) {
            case OBJECT -> {
                Map<String, Object> members = new LinkedHashMap<>();
                for (json.open(); json.nextMember(); ) {
                    members.put(json.name(KNOWN), read(json));
                }
                yield members;
            }
            case ARRAY -> {
                List<Object> elements = new ArrayList<>();
                for (json.open(); json.nextElement(); ) {
                    elements.add(read(json));
                }
                yield elements;
            }
            case STRING -> json.string();
            case NUMBER -> json.number();
            case LITERAL -> {
                json.skip();
                yield LITERAL;
            }
        };
    }

    private static Optional<Object> byJackson(byte[] text) {
        try {
            String decoded = UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString();
            return Optional.of(plain(JACKSON.readValue(decoded, Object.class)));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static Object plain(@Nullable Object value) {
        return switch (value) {
            case null -> LITERAL;
            case Boolean _ -> LITERAL;
            case Number number -> number.doubleValue();
            case List<?> list -> list.stream().map(JsonTest::plain).toList();
            case Map<?, ?> map ->
                map.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, entry -> plain(entry.getValue())));
            default -> value;
        };
    }
}
