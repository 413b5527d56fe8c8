package dev.tallowpay.domain;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.function.Consumer;

/** Calls to the store that stand for no caller's attempt. All are safe to repeat, so they only succeed or fail. */
public record Background(Node node, Flow flow) {
    private static final System.Logger LOG = System.getLogger(Background.class.getName());
    private static final Duration BUDGET = Duration.ofSeconds(1);

    public void ask(
            int shard, StoreRequest.Builder question, Consumer<StoreResponse> answered, Consumer<Cause> failed) {
        if (shard >= node.roster().shards()) {
            // Another shard has heard of it before this node.
            failed.accept(Cause.UNAVAILABLE);
            return;
        }
        CallContext context = CallContext.of(flow, Deadline.after(BUDGET, node.loop()), Trace.NONE);
        node.dependency(Tier.STORE)
                .call(new Call(context, shard, question.build().toByteArray()), reply -> {
                    switch (reply) {
                        case Reply.Refused refused -> failed.accept(refused.cause());
                        case Reply.Unknown unknown -> failed.accept(unknown.cause());
                        case Reply.Answer answer -> {
                            StoreResponse response = answer.as(StoreResponse.parser());
                            if (response.hasInvalid()) {
                                LOG.log(
                                        Level.ERROR,
                                        "The store turned down a {0} call: {1}",
                                        flow.label(),
                                        response.getInvalid());
                                failed.accept(Cause.UNAVAILABLE);
                            } else {
                                answered.accept(response);
                            }
                        }
                    }
                });
    }
}
