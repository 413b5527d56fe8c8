package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Pull;
import dev.tallowpay.store.api.Receipt;
import dev.tallowpay.store.api.Receipts;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Query;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Carries one stream of an outbox out of turn, because a caller waits for a credit in it. It stands last in the line of {@link
 * Relay}s and takes no lease, so it never holds them up, and whatever it leaves is theirs. All who ask during one trip share the
 * next.
 */
final class UrgentRelay {
    private final Background store;
    private final Courier courier;
    private final int source;
    private final int destination;
    private final Counter delivered;
    private List<Runnable> waiting = new ArrayList<>();
    private boolean underWay;

    UrgentRelay(Background store, Courier courier, int source, int destination, Counter delivered) {
        this.store = store;
        this.courier = courier;
        this.source = source;
        this.destination = destination;
        this.delivered = delivered;
    }

    /** Runs {@code tried} after a trip that began no earlier than now, whatever that has delivered. */
    void carry(Runnable tried) {
        waiting.add(tried);
        if (!underWay) {
            pull();
        }
    }

    private void pull() {
        underWay = !waiting.isEmpty();
        if (!underWay) {
            return;
        }
        List<Runnable> served = waiting;
        waiting = new ArrayList<>();
        Pull.Builder pull = Pull.newBuilder().setRank(Integer.MAX_VALUE).setPaced(true);
        IntStream.range(0, store.node().roster().shards())
                .filter(shard -> shard != destination)
                .forEach(pull::addSkipDestinations);
        store.query(
                source,
                Query.newBuilder().setPull(pull),
                findings -> findings.getPulled().getParcelsList().stream()
                        .filter(parcel -> parcel.getDestination() == destination && courier.hasRoomFor(destination))
                        .findAny()
                        .ifPresentOrElse(parcel -> deliver(parcel, served), () -> giveUp(served)),
                _ -> giveUp(served));
    }

    private void deliver(Parcel parcel, List<Runnable> served) {
        courier.takeAtOnce(
                parcel,
                receipt -> {
                    delivered.inc(parcel.getSendsCount());
                    served.forEach(Runnable::run);
                    acknowledge(receipt);
                },
                () -> giveUp(served));
    }

    private void acknowledge(Receipt receipt) {
        Command.Builder request =
                Command.newBuilder().setAcknowledge(Receipts.newBuilder().addReceipts(receipt));
        store.command(source, request, _ -> pull(), _ -> pull());
    }

    private void giveUp(List<Runnable> served) {
        served.forEach(Runnable::run);
        pull();
    }
}
