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
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Calls to the store that stand for no caller's attempt. All are safe to repeat, so they only succeed or fail. Each command
 * carries the latest time of all answers so far, so none is dated before an answer that it was made from.
 */
public final class Background {
    private static final System.Logger LOG = System.getLogger(Background.class.getName());
    private static final Duration BUDGET = Duration.ofSeconds(1);

    private final Node node;
    private final Flow flow;
    private final long openingCredit;
    private long latestMs;

    /** The opening credit is 0 on a node that neither moves nor reads money */
    public Background(Node node, Flow flow, long openingCredit) {
        this.node = node;
        this.flow = flow;
        this.openingCredit = openingCredit;
    }

    public Node node() {
        return node;
    }

    /** For commands that are made from an answer which came another way. */
    public void noEarlierThan(long timeMs) {
        latestMs = Math.max(latestMs, timeMs);
    }

    public void command(int shard, Command.Builder command, Consumer<Answer> answered, Consumer<Cause> failed) {
        command(shard, command, answered, () -> failed.accept(Cause.UNAVAILABLE), failed);
    }

    /** Runs {@code rejected} if the shard answers that it did nothing. */
    public void command(
            int shard, Command.Builder command, Consumer<Answer> answered, Runnable rejected, Consumer<Cause> failed) {
        ask(
                shard,
                Request.newBuilder().setAfterMs(latestMs).setCommand(command),
                answer -> {
                    if (answer.hasRejection()) {
                        rejected.run();
                    } else {
                        answered.accept(answer);
                    }
                },
                failed);
    }

    public void query(int shard, Query.Builder query, Consumer<Findings> found, Consumer<Cause> failed) {
        query(shard, query, found, () -> failed.accept(Cause.UNAVAILABLE), failed);
    }

    /** Runs {@code withheld} if the shard answers that it will not say, as it does of prices once it has lost history */
    public void query(
            int shard, Query.Builder query, Consumer<Findings> found, Runnable withheld, Consumer<Cause> failed) {
        ask(
                shard,
                query,
                answer -> {
                    if (answer.hasFindings()) {
                        found.accept(answer.getFindings());
                    } else {
                        withheld.run();
                    }
                },
                failed);
    }

    /** For a caller that needs the whole answer, whatever it is. */
    public void ask(int shard, Query.Builder query, Consumer<Answer> answered, Consumer<Cause> failed) {
        ask(shard, Request.newBuilder().setQuery(query), answered, failed);
    }

    private void ask(int shard, Request.Builder request, Consumer<Answer> answered, Consumer<Cause> failed) {
        if (!node.roster().hasGroup(shard)) {
            // Another shard has heard of it before this node, or it has been removed.
            failed.accept(Cause.UNAVAILABLE);
            return;
        }
        CallContext context = CallContext.of(flow, Deadline.after(BUDGET, node.loop()), Trace.NONE);
        byte[] body = request.setOpeningCredit(openingCredit).build().toByteArray();
        node.dependency(Tier.STORE).call(new Call(context, shard, body), reply -> {
            switch (reply) {
                case Reply.Refused refused -> failed.accept(refused.cause());
                case Reply.Unknown unknown -> failed.accept(unknown.cause());
                case Reply.Answer bytes -> take(bytes.as(Answer.parser()), answered, failed);
            }
        });
    }

    private void take(Answer answer, Consumer<Answer> answered, Consumer<Cause> failed) {
        noEarlierThan(answer.getTimeMs());
        if (answer.hasInvalid()) {
            LOG.log(Level.ERROR, "The store turned down a {0} call: {1}", flow.label(), answer.getInvalid());
            failed.accept(Cause.UNAVAILABLE);
        } else {
            answered.accept(answer);
        }
    }
}
