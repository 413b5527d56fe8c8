package dev.tallowpay.overload.admission;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a server tells the fleet at each tick, and keeps for its own restart. It also serves as a sum of reports. */
final class Report {
    /** How a server's callers are doing. */
    enum State {
        SERVING,
        /** Requests that should have come have not. */
        SILENT,
        /** The same, but their callers can be reached. */
        RESTING,
        /** It is stopping, and its callers go elsewhere. */
        LEAVING,
        /** It has nothing to tell, and the fleet next to no traffic. Its next report may be seconds away. */
        IDLE
    }

    private static final byte FORMAT = 1;
    private static final int HEAD_BYTES = 1 + Integer.BYTES + 1 + Long.BYTES;
    static final int FIGURE_BYTES = Short.BYTES + Float.BYTES;

    int server;
    State state = State.SERVING;
    long uptimeNanos;
    private final float[] figures;

    /** All figures from here on are zero. Most reports have only the first class, and each server sums those of all the others. */
    private int used;

    Report(int populations) {
        figures = new float[populations * Stat.COUNT];
    }

    double get(int population, Stat stat) {
        return figures[population * Stat.COUNT + stat.ordinal()];
    }

    void add(int population, Stat stat, double amount) {
        int place = population * Stat.COUNT + stat.ordinal();
        figures[place] += (float) amount;
        used = amount == 0 ? used : Math.max(used, place + 1);
    }

    void add(Report other) {
        used = Math.max(used, other.used);
        for (int i = 0; i < other.used; i++) {
            figures[i] += other.figures[i];
        }
    }

    /** Over all populations. */
    double total(Stat stat) {
        double total = 0;
        for (int i = stat.ordinal(); i < used; i += Stat.COUNT) {
            total += figures[i];
        }
        return total;
    }

    boolean isBlank() {
        return used == 0;
    }

    /** Whether it has any figure but the rates, which only fade. */
    boolean hasNews() {
        for (int i = 0; i < figures.length; i++) {
            int stat = i % Stat.COUNT;
            if (figures[i] != 0 && stat != Stat.DEMAND.ordinal() && stat != Stat.BASELINE.ordinal()) {
                return true;
            }
        }
        return false;
    }

    /** Most figures are zero, and are left out. */
    byte[] toBytes() {
        var to = ByteBuffer.allocate(HEAD_BYTES + figures.length * FIGURE_BYTES);
        to.put(FORMAT).putInt(server).put((byte) state.ordinal()).putLong(uptimeNanos);
        for (int i = 0; i < figures.length; i++) {
            if (figures[i] != 0) {
                to.putShort((short) i).putFloat(figures[i]);
            }
        }
        return Arrays.copyOf(to.array(), to.position());
    }

    /** Reads to the end of the buffer. Null if that is no report in this format. */
    static @Nullable Report read(ByteBuffer from, int populations) {
        Report report = readHead(from, populations);
        while (report != null && from.hasRemaining()) {
            int place = Short.toUnsignedInt(from.getShort());
            float figure = from.getFloat();
            // A later release may have more classes.
            if (place < report.figures.length && Float.isFinite(figure)) {
                report.figures[place] = figure;
                report.used = Math.max(report.used, place + 1);
            }
        }
        return report;
    }

    /** The same, up to the figures. */
    static @Nullable Report readHead(ByteBuffer from, int populations) {
        if (from.remaining() < HEAD_BYTES
                || (from.remaining() - HEAD_BYTES) % FIGURE_BYTES != 0
                || from.get() != FORMAT) {
            return null;
        }
        var report = new Report(populations);
        report.server = from.getInt();
        int state = Byte.toUnsignedInt(from.get());
        if (state >= State.values().length) {
            return null;
        }
        report.state = State.values()[state];
        report.uptimeNanos = from.getLong();
        return report;
    }
}
