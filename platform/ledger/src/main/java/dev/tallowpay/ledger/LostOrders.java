package dev.tallowpay.ledger;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.Routing;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Query;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Tells an order whose credit is on its way from one whose credit went with lost history. It is lost if its merchant still lacks
 * it once settlement is {@linkplain Completeness complete} through its time, or if its shopper lacks it too.
 */
final class LostOrders {
    /** Short enough that a refusal after it is still a quick one. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(25);

    /** A verdict that comes too late for its attempt waits so long for the next. */
    private static final Duration KEPT = Duration.ofSeconds(30);

    /** While settlement lags, every refund of a new order asks. */
    private static final Duration REST = Duration.ofMillis(100);

    private final Background store;
    private final Routing routing;
    private final Completeness completeness;
    private final Loop loop;
    private final Set<Sale> untold = new HashSet<>();
    private boolean busy;

    private record Sale(String merchant, OrderId order) {}

    LostOrders(Background store, Routing routing, Completeness completeness) {
        this.store = store;
        this.routing = routing;
        this.completeness = completeness;
        loop = store.node().loop();
    }

    /** Gives true only if the order will never reach this merchant, and false if that is not known soon. */
    void check(String merchant, OrderId order, Consumer<Boolean> isLost) {
        Sale sale = new Sale(merchant, order);
        boolean known = untold.remove(sale);
        if (known || busy) {
            isLost.accept(known);
            return;
        }
        busy = true;
        var answered = new AtomicBoolean();
        loop.after(LONGEST_WAIT, () -> {
            if (!answered.getAndSet(true)) {
                isLost.accept(false);
            }
        });
        completeness.beforeRead(throughMs -> investigate(sale, throughMs, lost -> {
            loop.after(REST, () -> busy = false);
            if (!answered.getAndSet(true)) {
                isLost.accept(lost);
            } else if (lost) {
                untold.add(sale);
                loop.after(KEPT, () -> untold.remove(sale));
            }
        }));
    }

    private void investigate(Sale sale, long completeThroughMs, Consumer<Boolean> isLost) {
        Party merchant = Names.merchant(sale.merchant());
        Runnable unsure = () -> isLost.accept(false);
        find(Names.shopper(sale.order().getShopper()), sale.order(), unsure, paid -> {
            Entry payment = paid.getFindings().getOrder().getSale().getEntry();
            if (paid.hasFindings() ? payment.getTimeMs() < completeThroughMs : lacksForGood(paid)) {
                find(merchant, sale.order(), unsure, credited -> isLost.accept(lacksForGood(credited)));
            } else {
                unsure.run();
            }
        });
    }

    private static boolean lacksForGood(Answer answer) {
        return Orders.isUnknown(answer) && !Orders.mayLackSome(answer);
    }

    private void find(Party owner, OrderId order, Runnable failed, Consumer<Answer> answered) {
        store.ask(
                routing.shardOf(Names.subject(owner)),
                Query.newBuilder().setOwner(owner).setOrder(order),
                answered,
                _ -> failed.run());
    }
}
