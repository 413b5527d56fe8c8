package dev.tallowpay.ledger;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Exchange;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.rpc.Trusted;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Branch;
import dev.tallowpay.store.api.Findings;
import dev.tallowpay.store.api.Found;
import dev.tallowpay.store.api.Posting;
import dev.tallowpay.store.api.Query;
import dev.tallowpay.store.api.Read;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.Transaction;
import dev.tallowpay.store.api.Transfers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds and notes the base of a {@link Refundable} whose row an older release made. The merchant's events under the order
 * id add up to what is refundable, so their sum and the row, as of one instant, give the base. That can take longer than
 * any attempt, so it is background work. A search that fails is dropped, and the refund's next attempt begins another.
 */
final class BaseSearch {
    /** The shard does nothing else while it reads a page. */
    private static final int PAGE_EVENTS = 256;

    /** For any two calls in a row, so that a search does not go on in another history of the shard. */
    private static final Duration TWO_STEPS = Duration.ofSeconds(4);

    /** Of one merchant. Any further order is left to its refund's next attempt. */
    private static final int WAITING_ORDERS = 1024;

    private final Clock clock;
    private final Map<String, Search> byMerchant = new HashMap<>();

    BaseSearch(Clock clock) {
        this.clock = clock;
    }

    /** Orders that come during a reading of their merchant's events share the next. It never answers the exchange. */
    void begin(Exchange refund, Refundable order) {
        String merchant = refund.view().caller().text();
        boolean running = byMerchant.containsKey(merchant);
        Search search = byMerchant.computeIfAbsent(merchant, _ -> new Search(refund, merchant));
        if (search.waiting.size() < WAITING_ORDERS) {
            search.waiting.put(order.id(), order);
        }
        if (!running) {
            search.beginReading();
        }
    }

    /** The sum of an order's events, as far as the feed went when its row was read. */
    private static final class Sum {
        private final Refundable order;
        private final Findings start;
        private final long events;
        private long refundable;

        Sum(Refundable order, Findings start) {
            this.order = order;
            this.start = start;
            events = start.getFoundList().getLast().getNumber();
        }
    }

    /** It makes one call at a time. */
    private final class Search {
        private final Exchange refund;
        private final String merchant;
        private final Map<String, Refundable> waiting = new HashMap<>();
        private final Map<String, Sum> sums = new HashMap<>();
        private Deadline nextDeadline = Deadline.after(TWO_STEPS, clock);
        private long position;
        private long events;

        Search(Exchange refund, String merchant) {
            this.refund = refund;
            this.merchant = merchant;
        }

        void beginReading() {
            if (waiting.isEmpty()) {
                end();
                return;
            }
            List<Refundable> orders = List.copyOf(waiting.values());
            waiting.clear();
            sums.clear();
            position = 0;
            events = 0;
            readRows(orders.iterator());
        }

        private void readRows(Iterator<Refundable> orders) {
            if (!orders.hasNext()) {
                addUp();
                return;
            }
            Refundable order = orders.next();
            read(order.query(merchant).addReads(page(0)), start -> {
                if (order.lacksBase(start)) {
                    Sum sum = new Sum(order, start);
                    sums.put(order.id(), sum);
                    events = Math.max(events, sum.events);
                }
                readRows(orders);
            });
        }

        private void addUp() {
            if (position == events) {
                noteBases(sums.values().iterator());
                return;
            }
            int limit = (int) Math.min(PAGE_EVENTS, events - position);
            read(Query.newBuilder().setOwner(merchant).addReads(page(limit)), findings -> {
                Found page = findings.getFound(0);
                if (page.getEntriesCount() == 0) {
                    end();
                    return;
                }
                for (ByteString entry : page.getEntriesList()) {
                    Posting posting = Trusted.parse(Posting.parser(), Span.of(entry.toByteArray()));
                    Sum sum = sums.get(posting.getReference());
                    if (sum != null && position < sum.events) {
                        sum.refundable += posting.getChange();
                    }
                    position++;
                }
                addUp();
            });
        }

        private void noteBases(Iterator<Sum> found) {
            if (!found.hasNext()) {
                beginReading();
                return;
            }
            Sum sum = found.next();
            Transaction.Builder note = Transaction.newBuilder()
                    .setOwner(merchant)
                    .addBranches(Branch.newBuilder().addMutations(sum.order.noteBase(sum.start, sum.refundable)));
            ask(StoreRequest.newBuilder().setTransaction(note), _ -> noteBases(found));
        }

        private Read.Builder page(int limit) {
            return Read.newBuilder()
                    .setPage(Read.Page.newBuilder()
                            .setFeed(Transfers.ACCOUNT)
                            .setAfter(position)
                            .setLimit(limit));
        }

        private void read(Query.Builder query, Consumer<Findings> found) {
            ask(
                    StoreRequest.newBuilder().setQuery(query),
                    answer -> found.accept(Trusted.parse(Findings.parser(), answer)));
        }

        private void ask(StoreRequest.Builder request, Consumer<Span> answered) {
            CallContext context = CallContext.of(Flow.SETTLEMENT, nextDeadline, Trace.NONE);
            nextDeadline = Deadline.after(TWO_STEPS, clock);
            refund.with(new Call(context, refund.call().shard(), refund.call().body()), _ -> end())
                    .ask(request.build().toByteArray(), answered);
        }

        private void end() {
            byMerchant.remove(merchant, this);
        }
    }
}
