package dev.tallowpay.gateway.admission;

import dev.tallowpay.gateway.admission.Neighbours.Topic;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Headroom;
import dev.tallowpay.overload.Headroom.Report;
import dev.tallowpay.overload.Headroom.Tally;
import dev.tallowpay.overload.Headroom.View;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Loop;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Keeps a gateway's {@link Headroom} in step with all the others', if they stand in one row. Otherwise it gives no advance. */
final class EdgeHeadroom {
    /** In the order of their lanes. */
    static final List<Flow> FLOWS =
            Arrays.stream(Flow.values()).filter(Flow::live).toList();

    /** The flows that reach pricing, the store and the ledger. */
    private static final List<Long> TIERS = List.of(
            kinds(FLOWS),
            kinds(List.of(Flow.PAYMENT, Flow.ACCOUNT, Flow.CART, Flow.CATALOG)),
            kinds(List.of(Flow.PAYMENT, Flow.ACCOUNT)));

    private static final int REPORT_BYTES = Integer.BYTES * (3 * FLOWS.size() + 2 * TIERS.size());

    private EdgeHeadroom() {}

    static Headroom start(Loop loop, Clock clock, Neighbours neighbours) {
        var headroom = new Headroom(clock, neighbours.grid().gateways(), TIERS, report -> {
            if (neighbours.grid().singleRow()) {
                neighbours.send(neighbours.grid().row(), Topic.HELLO, write(report));
            }
        });
        neighbours.listen(Topic.HELLO, (from, figures) -> {
            if (figures.hasRemaining()) {
                headroom.heard(from.index(), read(figures));
            }
        });
        loop.atEveryBeat(Headroom.REVIEW_PERIOD, neighbours.grid().rowPhase(), headroom::review);
        return headroom;
    }

    private static long kinds(List<Flow> flows) {
        return flows.stream().mapToLong(flow -> 1L << FLOWS.indexOf(flow)).sum();
    }

    private static ByteBuffer write(Report report) {
        ByteBuffer figures = ByteBuffer.allocate(REPORT_BYTES);
        report.kinds()
                .forEach(tally -> figures.putInt(tally.firstAttempts())
                        .putInt(tally.sent())
                        .putInt(tally.booked()));
        report.tiers().forEach(view -> figures.putInt(view.excess()).putInt(view.bindsFor()));
        return figures;
    }

    private static Report read(ByteBuffer figures) {
        return new Report(
                Stream.generate(() -> new Tally(figures.getInt(), figures.getInt(), figures.getInt()))
                        .limit(FLOWS.size())
                        .toList(),
                Stream.generate(() -> new View(figures.getInt(), figures.getInt()))
                        .limit(TIERS.size())
                        .toList());
    }
}
