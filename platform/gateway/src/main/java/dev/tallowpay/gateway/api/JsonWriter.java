package dev.tallowpay.gateway.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes JSON objects through one reused generator. Not thread-safe. */
final class JsonWriter {
    /** Writes the members of an object. */
    interface Members {
        void write(JsonGenerator json) throws IOException;
    }

    private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);

    private final ByteArrayBuilder bytes = new ByteArrayBuilder();
    private JsonGenerator generator = newGenerator();

    byte[] object(Members members) {
        try {
            generator.writeStartObject();
            members.write(generator);
            generator.writeEndObject();
            generator.flush();
            return bytes.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            bytes.reset();
            if (!generator.getOutputContext().inRoot()) {
                // Half of one caller's answer must never open the next caller's.
                generator = newGenerator();
            }
        }
    }

    private JsonGenerator newGenerator() {
        try {
            return JSON.createGenerator(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
