package dev.tallowpay.node;

import dev.tallowpay.node.admin.JsonLine;
import dev.tallowpay.overload.Clock;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.jspecify.annotations.Nullable;

/**
 * Writes all logging, ours and Netty's, as lines of JSON. Each logger has a ration of lines at each level, so a storm
 * can neither fill the disk nor hide what another logger says. The next line that is written counts those left out,
 * and those for which the {@link LogOutlet} had no room.
 */
final class JsonLog extends Handler {
    static final int BURST_LINES = 20;
    static final Duration LINE_INTERVAL = Duration.ofSeconds(1);

    private static final int MAX_TEXT_CHARS = 8_192;

    /** How long a process that is ending waits for its last lines. */
    private static final Duration FLUSH_LIMIT = Duration.ofSeconds(3);

    /** A standby is installed again under its node's name, and keeps this. */
    private static @Nullable LogOutlet standardOutput;

    private final String node;
    private final LogOutlet out;
    private final Clock clock;
    private final Formatter parameters = new SimpleFormatter();
    private final Map<String, Ration> rations = new HashMap<>();

    /** The standard manager drops its handlers on SIGTERM, just as draining begins. */
    public static final class LastingManager extends LogManager {
        @Override
        public void reset() {}
    }

    private static final class Ration {
        /** When the lines written so far would have been due, at one for each interval. */
        long paidUntil;

        long suppressed;

        Ration(long now) {
            paidUntil = now;
        }

        boolean take(long now) {
            long owed = Math.max(0, paidUntil - now) + LINE_INTERVAL.toNanos();
            if (owed > BURST_LINES * LINE_INTERVAL.toNanos()) {
                suppressed++;
                return false;
            }
            paidUntil = now + owed;
            return true;
        }
    }

    JsonLog(String node, LogOutlet out, Clock clock) {
        this.node = node;
        this.out = out;
        this.clock = clock;
    }

    static synchronized void install(String node) {
        System.setProperty("java.util.logging.manager", LastingManager.class.getName());
        // Netty would otherwise prefer any logging library that it found on the class path.
        InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
        Logger root = Logger.getLogger("");
        for (Handler standard : root.getHandlers()) {
            root.removeHandler(standard);
        }
        if (standardOutput == null) {
            standardOutput = LogOutlet.to(System.out);
            Runtime.getRuntime().addShutdownHook(new Thread(JsonLog::flushInstalled, "last-lines"));
        }
        root.addHandler(new JsonLog(node, standardOutput, System::nanoTime));
    }

    /** Call after a process's last line. */
    static void flushInstalled() {
        for (Handler handler : Logger.getLogger("").getHandlers()) {
            handler.flush();
        }
    }

    @Override
    public synchronized void publish(LogRecord entry) {
        long now = clock.nanos();
        String logger = String.valueOf(entry.getLoggerName());
        String level = entry.getLevel().equals(Level.SEVERE)
                ? "error"
                : entry.getLevel().getName().toLowerCase(Locale.ROOT);
        Ration ration = rations.computeIfAbsent(level + " " + logger, key -> new Ration(now));
        if (!ration.take(now)) {
            return;
        }
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("time", entry.getInstant());
        fields.put("level", level);
        fields.put("node", node);
        fields.put("logger", logger);
        fields.put("message", shortened(String.valueOf(parameters.formatMessage(entry))));
        if (entry.getThrown() != null) {
            StringWriter trace = new StringWriter();
            entry.getThrown().printStackTrace(new PrintWriter(trace));
            fields.put("error", shortened(trace.toString()));
        }
        if (ration.suppressed > 0) {
            fields.put("suppressed", ration.suppressed);
        }
        ration.suppressed = out.offer(JsonLine.of(fields)) ? 0 : ration.suppressed + 1;
    }

    private static String shortened(String text) {
        return text.length() <= MAX_TEXT_CHARS ? text : text.substring(0, MAX_TEXT_CHARS) + "...";
    }

    @Override
    public void flush() {
        out.flush(FLUSH_LIMIT);
    }

    @Override
    public void close() {
        flush();
    }
}
