package dev.tallowpay.domain;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.Trace;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.RevocationsQuery;
import dev.tallowpay.store.api.v4.Token;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the shards about the tokens that a gateway's {@link RevocationCopy} cannot vouch for. The questions go together, and by way
 * of a ledger as reads do, so whoever could be given a read can be vouched for. Use on the node's loop.
 */
public final class TokenChecks {
    /** What is to become of a request. */
    public enum Finding {
        GOOD,
        REVOKED,
        UNSAID
    }

    /** With the longest subjects they fit one request. */
    private static final int MOST_TOGETHER = 500;

    private static final int MOST_CALLS_PER_SHARD = 4;

    /** The first may have failed for a pause of this gateway, or a slot that has moved. */
    private static final int TRIES = 2;

    private static final Duration BUDGET = Duration.ofMillis(700);

    /** Of the answers that wait. */
    private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private static final long BYTES_PER_QUESTION = 1_024;

    /** A wait's token is asked about sooner than a read's, to leave time for the answer. */
    private static final Duration FRESH_FOR_WAITS = Duration.ofMillis(1_500);

    private final class Question {
        final String subject;
        final long issuedAtS;
        final boolean onlyPrices;
        final long bytes;
        final Consumer<Finding> done;
        int tries;
        boolean ended;

        Question(String subject, long issuedAtS, boolean onlyPrices, int heldBytes, Consumer<Finding> done) {
            this.subject = subject;
            this.issuedAtS = issuedAtS;
            this.onlyPrices = onlyPrices;
            this.bytes = BYTES_PER_QUESTION + heldBytes;
            this.done = done;
        }

        /**
         * A shard that is away or in doubt answers no revocation, so what this gateway last knew may still be all. Prices are
         * worth that risk, since an offer that is made so cannot pay. Old data is too, being what this gateway had read.
         */
        void end(Token.Standing standing) {
            if (!ended) {
                ended = true;
                done.accept(
                        switch (standing) {
                            case GOOD, LATER -> Finding.GOOD;
                            case REVOKED -> Finding.REVOKED;
                            case DOUBTED -> copy.knows(subject) ? Finding.GOOD : Finding.UNSAID;
                            case UNSAID, UNRECOGNIZED ->
                                onlyPrices && copy.knows(subject) ? Finding.GOOD : Finding.UNSAID;
                        });
            }
        }
    }

    /** The way to one shard. */
    private static final class Line {
        final Queue<Question> waiting = new ArrayDeque<>();
        int calls;
        boolean sendsThisTurn;

        /** When a question last had all its tries in vain, if none has been answered since. */
        @Nullable
        Long failedAt;
    }

    private final Node node;
    private final RevocationCopy copy;
    private final Routing routing;
    private final Map<Integer, Line> lines = new HashMap<>();
    private long bytes;

    public TokenChecks(Node gateway, RevocationCopy copy) {
        this.node = gateway;
        this.copy = copy;
        routing = new Routing(gateway);
    }

    /**
     * Ends once, by the deadline.
     *
     * @param onlyPrices whether the answer that waits shows nothing else
     * @param heldBytes of that answer
     */
    public void ask(
            String subject,
            long issuedAtS,
            boolean onlyPrices,
            int heldBytes,
            Deadline deadline,
            Consumer<Finding> done) {
        var question = new Question(subject, issuedAtS, onlyPrices, heldBytes, done);
        long now = node.loop().nanos();
        Long failedAt = queue(question).failedAt;
        if (onlyPrices && failedAt != null && now - failedAt < RevocationCopy.FRESH.toNanos()) {
            question.end(Token.Standing.UNSAID);
        } else if (deadline.expiredAt(now + TRIES * BUDGET.toNanos())) {
            node.loop()
                    .after(
                            Duration.ofNanos(Math.max(0, deadline.remainingNanos(now))),
                            () -> question.end(Token.Standing.UNSAID));
        }
    }

    /** Ends the waits whose tokens are revoked. */
    @SuppressWarnings("ReferenceEquality") // A change that only spills leaves a list equal.
    void reviewWaits() {
        long now = node.loop().nanos();
        for (RevocationCopy.Watch watch : copy.watches()) {
            if (copy.isRevoked(watch.subject, watch.issuedAtS) || watch.withdrawn.getAsBoolean()) {
                watch.revoke();
            } else if (!watch.asking
                    && bytes < MOST_BYTES / 2
                    && !copy.vouchesFor(watch.subject, watch.issuedAtS, FRESH_FOR_WAITS, now)
                    && (watch.seen != copy.listOf(watch.subject)
                            || !copy.isFresh(Placement.slotOf(watch.subject), FRESH_FOR_WAITS, now))) {
                review(watch);
            }
        }
    }

    private void review(RevocationCopy.Watch watch) {
        var list = copy.listOf(watch.subject);
        watch.asking = true;
        queue(new Question(watch.subject, watch.issuedAtS, false, 0, finding -> {
            watch.asking = false;
            if (finding == Finding.GOOD) {
                watch.seen = list;
            } else if (finding == Finding.REVOKED) {
                watch.revoke();
            }
        }));
    }

    private Line queue(Question question) {
        int shard = routing.shardOf(question.subject);
        Line line = lines.computeIfAbsent(shard, _ -> new Line());
        if (bytes > MOST_BYTES) {
            question.end(Token.Standing.UNSAID);
        } else {
            bytes += question.bytes;
            line.waiting.add(question);
            sendSoon(shard, line);
        }
        return line;
    }

    private void sendSoon(int shard, Line line) {
        if (!line.sendsThisTurn && !line.waiting.isEmpty()) {
            line.sendsThisTurn = true;
            node.loop().atEndOfTurn(() -> {
                line.sendsThisTurn = false;
                while (!line.waiting.isEmpty() && line.calls < MOST_CALLS_PER_SHARD) {
                    send(shard, line);
                }
            });
        }
    }

    private void send(int shard, Line line) {
        List<Question> batch = new ArrayList<>();
        RevocationsQuery.Builder query = RevocationsQuery.newBuilder();
        while (!line.waiting.isEmpty() && batch.size() < MOST_TOGETHER) {
            Question question = line.waiting.remove();
            batch.add(question);
            query.addTokensBuilder()
                    .setSubject(Party.inStore(question.subject))
                    .setIssuedS((int) question.issuedAtS)
                    .setAhead(copy.clocks()
                            .isAhead(question.issuedAtS, node.loop().nanos()));
        }
        line.calls++;
        CallContext context = CallContext.of(Flow.EVENT_WAIT, Deadline.after(BUDGET, node.loop()), Trace.NONE);
        byte[] body = Request.newBuilder().setCheckTokens(query).build().toByteArray();
        node.dependency(Tier.PRICING).call(new Call(context, shard, body), reply -> {
            line.calls--;
            List<Token.Standing> standings = reply instanceof Reply.Answer answer
                    ? answer.as(Response.parser()).getCheckedTokens().getStandingsList()
                    : List.of();
            for (int i = 0; i < batch.size(); i++) {
                take(line, batch.get(i), i < standings.size() ? standings.get(i) : Token.Standing.UNSAID);
            }
            sendSoon(shard, line);
        });
    }

    private void take(Line line, Question question, Token.Standing standing) {
        bytes -= question.bytes;
        if (standing != Token.Standing.UNSAID) {
            line.failedAt = null;
        } else if (++question.tries < TRIES) {
            queue(question);
            return;
        } else {
            line.failedAt = node.loop().nanos();
        }
        question.end(standing);
    }
}
