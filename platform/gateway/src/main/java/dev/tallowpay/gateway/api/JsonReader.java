package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;

/** Reads a body strictly: a value of the wrong type, or a member that is unknown, repeated or missing, is an error. */
final class JsonReader {
    /** Reads a whole body. */
    interface Body<T> {
        T read(JsonReader json) throws IOException, BadRequest;
    }

    /** Reads the value of the named member. */
    interface Member {
        void read(String name) throws IOException, BadRequest;
    }

    /** Reads one element of an array. */
    interface Element {
        void read() throws IOException, BadRequest;
    }

    private static final int MAX_ECHOED_CHARS = 64;

    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();

    private final JsonParser parser;

    private JsonReader(JsonParser parser) {
        this.parser = parser;
    }

    static <T> T parse(byte[] bytes, Body<T> body) throws BadRequest {
        try (JsonParser parser = JSON.createParser(textOf(bytes))) {
            if (parser.nextToken() == null) {
                throw Problem.MALFORMED_JSON.because("the body is empty");
            }
            T value = body.read(new JsonReader(parser));
            if (parser.nextToken() != null) {
                throw Problem.MALFORMED_JSON.because("there is more after the end of the JSON object");
            }
            return value;
        } catch (IOException e) {
            JsonLocation at = e instanceof JsonProcessingException syntax ? syntax.getLocation() : null;
            throw Problem.MALFORMED_JSON.because("the body is not JSON in UTF-8"
                    + (at == null ? "" : " near line " + at.getLineNr() + ", column " + at.getColumnNr()));
        }
    }

    /** Jackson's own decoding takes overlong forms, which would give one name several spellings. */
    private static String textOf(byte[] bytes) throws BadRequest {
        int start = bytes.length < 2 ? 0 : (bytes[0] & 0xff) << 8 | (bytes[1] & 0xff);
        switch (start) {
            case 0x1f8b -> throw Problem.ENCODED_BODY.because("the body is gzipped; send the JSON itself");
            case 0xfffe, 0xfeff ->
                throw Problem.MALFORMED_JSON.because("the body has the byte order mark of UTF-16, and must be UTF-8");
            default -> {}
        }
        try {
            String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException e) {
            throw Problem.MALFORMED_JSON.because("the body is not UTF-8");
        }
    }

    /** Reads an object that has exactly these members, in any order. */
    void object(String what, List<String> names, Member member) throws IOException, BadRequest {
        expect(JsonToken.START_OBJECT, what, "an object");
        int seen = 0;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int index = names.indexOf(name);
            if (index < 0) {
                String echo = name.length() <= MAX_ECHOED_CHARS ? name : "a very long name";
                throw Problem.INVALID_FIELD.because(what + " takes only " + names + ", not " + echo);
            }
            if ((seen & (1 << index)) != 0) {
                throw Problem.INVALID_FIELD.because(name + " is given more than once");
            }
            seen |= 1 << index;
            parser.nextToken();
            member.read(name);
        }
        int missing = Integer.numberOfTrailingZeros(~seen);
        if (missing < names.size()) {
            throw Problem.INVALID_FIELD.because(names.get(missing) + " is missing from " + what);
        }
    }

    void array(String what, Element element) throws IOException, BadRequest {
        expect(JsonToken.START_ARRAY, what, "an array");
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            element.read();
        }
    }

    String string(String what) throws IOException, BadRequest {
        expect(JsonToken.VALUE_STRING, what, "a string");
        return parser.getText();
    }

    long integer(String what) throws IOException, BadRequest {
        expect(JsonToken.VALUE_NUMBER_INT, what, "a whole number, without a fraction or an exponent");
        if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
            throw Problem.INVALID_FIELD.because(what + " is out of range");
        }
        return parser.getLongValue();
    }

    private void expect(JsonToken token, String what, String kind) throws BadRequest {
        if (parser.currentToken() != token) {
            throw Problem.INVALID_FIELD.because(what + " must be " + kind);
        }
    }
}
