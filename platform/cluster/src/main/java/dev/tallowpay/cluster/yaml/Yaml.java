package dev.tallowpay.cluster.yaml;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.cluster.error.InputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.Node;

/**
 * The strict reader for topology and scenario files. Nothing is guessed: the caller says which keys and
 * types it expects, and anything else is an {@link InputException} of the form {@code file:line: cause}.
 */
public final class Yaml {
    private static final int MAX_BYTES = 1 << 20;
    private static final int MAX_DEPTH = 32;

    private Yaml() {}

    public static YamlValue read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            return read(file.toString(), in);
        } catch (NoSuchFileException e) {
            throw new InputException(file + ": no such file");
        } catch (IOException e) {
            throw new InputException(file + ": cannot be read: " + e);
        }
    }

    /** Reads a document from a stream, such as a shipped resource; {@code source} names it in messages. */
    public static YamlValue read(String source, InputStream in) throws IOException {
        byte[] bytes = in.readNBytes(MAX_BYTES + 1);
        if (bytes.length > MAX_BYTES) {
            throw new InputException(source + ": larger than 1 MiB");
        }
        CharBuffer text = CharBuffer.allocate(bytes.length);
        boolean malformed =
                UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes), text, true).isError();
        text.flip();
        if (malformed) {
            throw error(source, 1 + text.chars().filter(c -> c == '\n').count(), "not UTF-8; save the file as UTF-8");
        }
        return parse(source, text.toString());
    }

    public static YamlValue parse(String source, String text) {
        LoadSettings settings = LoadSettings.builder().setLabel(source).build();
        try {
            checkDepth(source, new Parse(settings).parseString(text));
            Node root =
                    new Compose(settings).composeString(text).orElseThrow(() -> error(source, 1, "the file is empty"));
            return new YamlValue(source, "", root);
        } catch (MarkedYamlEngineException e) {
            String context = e.getContext() == null || e.getContext().isEmpty() ? "" : e.getContext() + ", ";
            throw error(
                    source,
                    e.getProblemMark().map(mark -> mark.getLine() + 1).orElse(1),
                    context + e.getProblem() + noBreakSpaceHint(text));
        } catch (NumberFormatException e) {
            // The library lets this through, with no position, from a malformed numeric escape.
            throw new InputException(source + ": a quoted string has a malformed escape: " + e.getMessage());
        } catch (YamlEngineException e) {
            throw new InputException(source + ": " + e.getMessage());
        }
    }

    /** Text pasted from a web page has them. They look like spaces, and the parser fails on some later line. */
    private static String noBreakSpaceHint(String text) {
        int at = text.indexOf('\u00a0');
        return at < 0
                ? ""
                : "; line " + text.substring(0, at + 1).lines().count()
                        + " has a no-break space, which YAML does not take for a space";
    }

    /** The library composes by recursion, so deep nesting would otherwise overflow the stack. */
    private static void checkDepth(String source, Iterable<Event> events) {
        int depth = 0;
        for (Event event : events) {
            if (event instanceof CollectionEndEvent) {
                depth--;
            } else if (event instanceof CollectionStartEvent && ++depth > MAX_DEPTH) {
                throw error(
                        source,
                        event.getStartMark().orElseThrow().getLine() + 1,
                        "nested more than " + MAX_DEPTH + " deep");
            }
        }
    }

    static InputException error(String source, long line, String cause) {
        return new InputException(source + ":" + line + ": " + cause);
    }
}
