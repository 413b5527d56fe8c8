package dev.tallowpay.tiers.bench;

import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.CartLine;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Operation;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends requests of one kind to pricing, a batch at a time. */
final class Shoppers {
    static final int BATCH = 32;
    static final String REQUEST_ID = "0123456789abcdef01234567";

    private static final int MERCHANTS = 50_000;
    private static final Duration BUDGET = Duration.ofSeconds(2);

    private final Random random = new Random(1);
    private final Node gateway;
    private final Flow flow;
    private final List<byte[]> bodies;
    private int sent;
    private int waiting;
    private int unanswered;

    /** @param kind checkout, quote or cart */
    Shoppers(Node gateway, String kind, int lines, int requests) {
        this.gateway = gateway;
        flow = Operation.of(request(kind, lines).getOperationCase()).flow();
        bodies = Stream.generate(() -> request(kind, lines).toByteArray())
                .limit(requests)
                .toList();
    }

    /** Returns how many of the calls got no answer. */
    int send(int batches) {
        var finished = new CompletableFuture<Integer>();
        gateway.loop().execute(() -> {
            unanswered = 0;
            next(batches, finished);
        });
        return finished.join();
    }

    private void next(int batchesLeft, CompletableFuture<Integer> finished) {
        if (batchesLeft == 0) {
            finished.complete(unanswered);
            return;
        }
        waiting = BATCH;
        Deadline deadline = Deadline.after(BUDGET, gateway.loop());
        for (int i = 0; i < BATCH; i++) {
            var call = new Call(CallContext.of(flow, deadline, Trace.NONE), 0, bodies.get(sent++ % bodies.size()));
            gateway.dependency(Tier.PRICING).call(call, reply -> {
                unanswered += reply instanceof Reply.Answer ? 0 : 1;
                if (--waiting == 0) {
                    Runnable more = () -> next(batchesLeft - 1, finished);
                    if (reply instanceof Reply.Answer) {
                        gateway.loop().execute(more);
                    } else {
                        gateway.loop().after(Duration.ofMillis(5), more);
                    }
                }
            });
        }
    }

    private Request request(String kind, int lines) {
        Basket.Builder basket = Basket.newBuilder().setMerchant("m" + random.nextInt(MERCHANTS));
        for (int line = 0; line < lines; line++) {
            basket.addItems(
                    Item.newBuilder().setSku("sku-" + random.nextInt(20)).setQuantity(1));
        }
        Request.Builder request = Request.newBuilder();
        switch (kind) {
            case "checkout" ->
                request.setCheckout(
                        Checkout.newBuilder().setBasket(basket).setExpectedTotal(lines * AgreeableStore.PRICE));
            case "quote" -> request.setQuote(basket);
            case "cart" ->
                request.setAddToCart(CartLine.newBuilder()
                        .setMerchant(basket.getMerchant())
                        .setSku(basket.getItems(0).getSku())
                        .setQuantity(1));
            default -> throw new IllegalArgumentException("no such kind of request: " + kind);
        }
        if (Operation.of(request.getOperationCase()).keyed()) {
            request.setFingerprint(Requests.fingerprint(request))
                    .setKey(new UUID(random.nextLong(), random.nextLong()).toString());
        }
        return request.setCaller("shopper:s" + random.nextInt(2_000_000))
                .setRequestId(REQUEST_ID)
                .build();
    }
}
