package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.SurgeHold;
import dev.tallowpay.rpc.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Keeps a {@link SurgeHold} for clients that mark nothing in step with the rest of the row, and across restarts. */
final class UnmarkedTraffic {
    private static final Duration SAVE_PERIOD = Duration.ofSeconds(1);

    private UnmarkedTraffic() {}

    static SurgeHold watch(Loop loop, Neighbours neighbours, RateMemory memory) {
        var hold = new SurgeHold(loop, neighbours.row().size());
        memory.recall(hold::resume);
        neighbours.listen(
                Topic.TRAFFIC,
                (from, figures) ->
                        hold.heard(from.index(), new SurgeHold.Report(figures.getDouble(), figures.getDouble())));
        ByteBuffer figures = ByteBuffer.allocate(2 * Double.BYTES);
        loop.every(
                SurgeHold.REPORT_PERIOD,
                () -> hold.report()
                        .ifPresent(report -> neighbours.send(
                                neighbours.row(),
                                Topic.TRAFFIC,
                                figures.putDouble(report.demand()).putDouble(report.steady()))));
        loop.every(SAVE_PERIOD, () -> {
            if (hold.usualTotal() > 0) {
                memory.save(hold.usualTotal());
            }
        });
        return hold;
    }
}
