package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.SurgeHold;
import dev.tallowpay.rpc.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Makes a gateway's {@link SurgeHold}s, and keeps them in step with the rest of its row. */
final class RowHolds {
    private static final Duration SAVE_PERIOD = Duration.ofSeconds(1);

    private RowHolds() {}

    /** Clients that mark nothing retry unseen while a gateway is silent, and after all of them have restarted. */
    static SurgeHold forUnmarked(Loop loop, Neighbours neighbours, RateMemory memory) {
        SurgeHold hold = shared(loop, neighbours, Topic.UNMARKED_TRAFFIC);
        memory.recall(hold::resume);
        loop.every(SurgeHold.REPORT_PERIOD, hold::holdIfAnotherIsSilent);
        loop.every(SAVE_PERIOD, () -> {
            if (hold.usualTotal() > 0) {
                memory.save(hold.usualTotal());
            }
        });
        return hold;
    }

    /** Marked first attempts bunch only when a silence ends: late copies there, and those who gave up on it elsewhere. */
    static SurgeHold forMarked(Loop loop, Neighbours neighbours) {
        return shared(loop, neighbours, Topic.MARKED_TRAFFIC);
    }

    private static SurgeHold shared(Loop loop, Neighbours neighbours, Topic topic) {
        var hold = new SurgeHold(loop, neighbours.row().size());
        neighbours.listen(
                topic,
                (from, figures) ->
                        hold.heard(from.index(), new SurgeHold.Report(figures.getDouble(), figures.getDouble())));
        ByteBuffer figures = ByteBuffer.allocate(2 * Double.BYTES);
        loop.every(
                SurgeHold.REPORT_PERIOD,
                () -> hold.report()
                        .ifPresent(report -> neighbours.send(
                                neighbours.row(),
                                topic,
                                figures.putDouble(report.demand()).putDouble(report.steady()))));
        return hold;
    }
}
