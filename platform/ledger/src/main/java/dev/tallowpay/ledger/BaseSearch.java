package dev.tallowpay.ledger;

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
import java.util.HashSet;
import java.util.Set;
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

    private final Clock clock;
    private final Set<String> merchants = new HashSet<>();

    BaseSearch(Clock clock) {
        this.clock = clock;
    }

    /** Does nothing while another of this merchant's orders is being searched for. It never answers the exchange. */
    void begin(Exchange refund, Refundable order) {
        String merchant = refund.view().caller().text();
        if (merchants.add(merchant)) {
            new Search(refund, merchant, order).begin();
        }
    }

    private final class Search {
        private final Exchange refund;
        private final String merchant;
        private final Refundable order;
        private Deadline nextDeadline = Deadline.after(TWO_STEPS, clock);
        private long position;
        private long refundable;

        Search(Exchange refund, String merchant, Refundable order) {
            this.refund = refund;
            this.merchant = merchant;
            this.order = order;
        }

        void begin() {
            read(order.query(merchant).addReads(page(0)), start -> {
                if (order.lacksBase(start)) {
                    addUp(start, start.getFoundList().getLast().getNumber());
                } else {
                    end();
                }
            });
        }

        private void addUp(Findings start, long events) {
            if (position == events) {
                Transaction.Builder note = Transaction.newBuilder()
                        .setOwner(merchant)
                        .addBranches(Branch.newBuilder().addMutations(order.noteBase(start, refundable)));
                ask(StoreRequest.newBuilder().setTransaction(note), _ -> end());
                return;
            }
            int limit = (int) Math.min(PAGE_EVENTS, events - position);
            read(Query.newBuilder().setOwner(merchant).addReads(page(limit)), findings -> {
                Found page = findings.getFound(0);
                if (page.getEntriesCount() == 0) {
                    end();
                    return;
                }
                position += page.getEntriesCount();
                refundable += page.getEntriesList().stream()
                        .map(entry -> Trusted.parse(Posting.parser(), Span.of(entry.toByteArray())))
                        .filter(posting -> posting.getReference().equals(order.id()))
                        .mapToLong(Posting::getChange)
                        .sum();
                addUp(start, events);
            });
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
            merchants.remove(merchant);
        }
    }
}
