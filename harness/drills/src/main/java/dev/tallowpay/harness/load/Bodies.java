package dev.tallowpay.harness.load;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import dev.tallowpay.harness.load.http.Answer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a lane's answers. Making a parser costs more than reading a receipt, so one is fed body after body. */
final class Bodies {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int MAX_REFUSALS = 64;

    private final Asks asks;
    private final Map<ByteBuffer, Body> refusals = new HashMap<>();
    private byte @Nullable [] lastRefusal;
    private Body lastRefusalRead = new Body();
    private @Nullable JsonParser parser;

    Bodies(Asks asks) {
        this.asks = asks;
    }

    /** The bodies of answers that say to come back are a handful of fixed texts, so each is parsed once. */
    Body read(Answer answer, Ask ask) {
        if (!answer.saysComeBack()) {
            return read(answer.body(), ask);
        }
        if (!Arrays.equals(answer.body(), lastRefusal)) {
            if (refusals.size() > MAX_REFUSALS) {
                refusals.clear();
            }
            lastRefusal = answer.body();
            lastRefusalRead = refusals.computeIfAbsent(ByteBuffer.wrap(lastRefusal), _ -> read(answer.body(), ask));
        }
        return lastRefusalRead;
    }

    Body read(byte[] bytes, Ask ask) {
        Body body = new Body();
        try {
            JsonParser json = parser != null ? parser : JSON.createNonBlockingByteArrayParser();
            parser = null;
            ((ByteArrayFeeder) json.getNonBlockingInputFeeder()).feedInput(bytes, 0, bytes.length);
            body.read(json, ask, asks);
            if (!json.getParsingContext().inRoot()) {
                throw new IOException("the object does not end");
            }
            // After anything but one whole object, the parser is of no more use.
            parser = json.getNonBlockingInputFeeder().needMoreInput() ? json : null;
        } catch (IOException e) {
            body.problem = "unreadable_body";
        }
        return body;
    }
}
