package dev.tallowpay.overload.admission;

import java.nio.ByteBuffer;
import java.util.Arrays;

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
        LEAVING
    }

    int server;
    State state = State.SERVING;
    long uptimeNanos;
    private final float[] figures;

    Report(int populations) {
        figures = new float[populations * Stat.COUNT];
    }

    double get(int population, Stat stat) {
        return figures[population * Stat.COUNT + stat.ordinal()];
    }

    void add(int population, Stat stat, double amount) {
        figures[population * Stat.COUNT + stat.ordinal()] += (float) amount;
    }

    void add(Report other) {
        for (int i = 0; i < figures.length; i++) {
            figures[i] += other.figures[i];
        }
    }

    /** Over all populations. */
    double total(Stat stat) {
        double total = 0;
        for (int i = stat.ordinal(); i < figures.length; i += Stat.COUNT) {
            total += figures[i];
        }
        return total;
    }

    /** Most figures are zero, and are left out. */
    byte[] toBytes() {
        var to = ByteBuffer.allocate(Integer.BYTES + 1 + Long.BYTES + figures.length * (Short.BYTES + Float.BYTES));
        to.putInt(server).put((byte) state.ordinal()).putLong(uptimeNanos);
        for (int i = 0; i < figures.length; i++) {
            if (figures[i] != 0) {
                to.putShort((short) i).putFloat(figures[i]);
            }
        }
        return Arrays.copyOf(to.array(), to.position());
    }

    /** Reads to the end of the buffer. */
    static Report read(ByteBuffer from, int populations) {
        var report = new Report(populations);
        report.server = from.getInt();
        report.state = State.values()[from.get()];
        report.uptimeNanos = from.getLong();
        while (from.hasRemaining()) {
            report.figures[from.getShort()] = from.getFloat();
        }
        return report;
    }
}
