package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.SurgeHold;
import dev.tallowpay.overload.SurgeHold.Report;
import dev.tallowpay.rpc.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Keeps a gateway's {@link SurgeHold} in step with the rest of its row, and across a restart. */
final class RowHold {
    private static final Duration SAVE_PERIOD = Duration.ofSeconds(1);
    private static final int REPORT_BYTES = Integer.BYTES + 2 * Double.BYTES + 2 * Long.BYTES + 1;

    private RowHold() {}

    static SurgeHold start(Loop loop, Clock clock, Neighbours neighbours, RateMemory memory) {
        var hold = new SurgeHold(
                clock,
                neighbours.grid().row().size(),
                neighbours.grid().gateways(),
                report -> neighbours.send(neighbours.grid().row(), Topic.TRAFFIC, write(report)));
        neighbours.listen(Topic.TRAFFIC, (from, figures) -> hold.heard(from.index(), read(figures)));
        memory.recall(hold::resume);
        loop.atEveryBeat(SurgeHold.REPORT_PERIOD, neighbours.grid().rowPhase(), hold::report);
        loop.every(SAVE_PERIOD, () -> {
            if (hold.usualTotal() > 0) {
                memory.save(hold.usualTotal());
            }
        });
        return hold;
    }

    private static ByteBuffer write(Report report) {
        return ByteBuffer.allocate(REPORT_BYTES)
                .putInt(report.arrivals())
                .putDouble(report.demand())
                .putDouble(report.usual())
                .putLong(report.silenceNanos())
                .put((byte) (report.handover() ? 1 : 0))
                .putLong(report.copiesNanos());
    }

    /** The reports of 0.4.0, met in a rolling upgrade, lack the last two fields. */
    private static Report read(ByteBuffer figures) {
        return new Report(
                figures.getInt(),
                figures.getDouble(),
                figures.getDouble(),
                figures.getLong(),
                figures.hasRemaining() && figures.get() != 0,
                figures.hasRemaining() ? figures.getLong() : 0);
    }
}
