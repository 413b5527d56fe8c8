package dev.tallowpay.pricing;

import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.RevocationHeads;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.domain.WantedRevocations;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Revocations;
import dev.tallowpay.store.api.v4.RevocationsQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells gateways how far each shard's revocations have come. All pricing nodes pass that question on to the same one, so a
 * shard is asked a few times a second, however many gateways there are.
 */
final class RevocationHub {
    /** A shard's word is repeated for so long. */
    private static final long FRESH_NANOS = Duration.ofMillis(400).toNanos();

    /** A shard that takes longer is left to the gateway's next call. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(150);

    /** The last word of one shard. */
    private static final class Head {
        @Nullable
        Revocations said;

        /** When the question left that it answers. */
        long asOf;

        boolean asking;

        boolean isSince(long instant) {
            return said != null && asOf - instant >= 0;
        }
    }

    /** @param begunAt null unless the gateway wants to know which slots the heads speak for */
    private record Question(long askedAt, @Nullable Long begunAt, Consumer<Reply> done) {
        long needsWordSince() {
            long fresh = askedAt - FRESH_NANOS;
            return begunAt != null && begunAt - fresh > 0 ? begunAt : fresh;
        }
    }

    private final Node node;
    private final Background store;
    private final Map<Integer, Head> heads = new HashMap<>();

    private List<Question> waiting = new ArrayList<>();

    RevocationHub(Node node) {
        this.node = node;
        store = new Background(node, Flow.PRICE_FEED, 0);
    }

    void answer(Call call, WantedRevocations wanted, Consumer<Reply> done) {
        if (wanted.hasAfter()) {
            store.query(
                    call.shard(),
                    Query.newBuilder()
                            .setRevocations(RevocationsQuery.newBuilder().setAfter(wanted.getAfter())),
                    found -> done.accept(Reply.Answer.of(found.getRevocations())),
                    cause -> done.accept(new Reply.Refused(cause)));
            return;
        }
        long now = node.loop().nanos();
        var question = new Question(now, wanted.hasBegunNanosAgo() ? now - wanted.getBegunNanosAgo() : null, done);
        if (wanted.getRelayed() || node.roster().tier(Tier.PRICING).size() == 1) {
            gather(question);
        } else {
            relay(call.context(), wanted, question);
        }
    }

    /** It keeps half of the time, to ask the shards itself if the hub fails. */
    private void relay(CallContext asked, WantedRevocations wanted, Question question) {
        var halfway = new Deadline(question.askedAt + asked.deadline().remainingNanos(question.askedAt) / 2);
        byte[] body = WantedPrices.newBuilder()
                .setRevocations(wanted.toBuilder().setRelayed(true))
                .build()
                .toByteArray();
        Call relayed = new Call(CallContext.of(Flow.PRICE_FEED, halfway, asked.trace()), 0, body);
        node.dependency(Tier.PRICING).call(relayed, reply -> {
            if (reply instanceof Reply.Answer) {
                question.done.accept(reply);
            } else {
                gather(question);
            }
        });
    }

    private void gather(Question question) {
        List<Integer> shards = node.roster().groups();
        heads.keySet().retainAll(shards);
        for (int shard : shards) {
            Head head = heads.computeIfAbsent(shard, _ -> new Head());
            if (!head.asking && !head.isSince(question.needsWordSince())) {
                ask(shard, head);
            }
        }
        List<Question> batch = waiting;
        batch.add(question);
        if (isAsking() && batch.size() == 1) {
            node.loop().after(LONGEST_WAIT, () -> tell(batch));
        }
        tellUnlessAsking();
    }

    private void ask(int shard, Head head) {
        long askedAt = node.loop().nanos();
        head.asking = true;
        store.query(
                shard,
                Query.newBuilder().setRevocations(RevocationsQuery.getDefaultInstance()),
                found -> {
                    head.said = found.getRevocations();
                    head.asOf = askedAt;
                    head.asking = false;
                    tellUnlessAsking();
                },
                _ -> {
                    head.asking = false;
                    tellUnlessAsking();
                });
    }

    private boolean isAsking() {
        return heads.values().stream().anyMatch(head -> head.asking);
    }

    private void tellUnlessAsking() {
        if (!isAsking()) {
            tell(waiting);
        }
    }

    private void tell(List<Question> batch) {
        if (!batch.isEmpty()) {
            waiting = new ArrayList<>();
            batch.forEach(question -> question.done.accept(Reply.Answer.of(headsFor(question))));
            batch.clear();
        }
    }

    private RevocationHeads headsFor(Question question) {
        RevocationHeads.Builder all = RevocationHeads.newBuilder();
        heads.forEach((shard, head) -> {
            all.setPartial(all.getPartial() || !head.isSince(question.needsWordSince()));
            Revocations said = head.said;
            if (said != null) {
                RevocationHeads.Head.Builder told =
                        all.addHeadsBuilder().setShard(shard).setLatest(said.getLatest());
                if (question.begunAt != null && head.isSince(question.begunAt)) {
                    told.setOpen(Coverage.openOn(shard, said.getWhereabouts()).toBytes());
                }
            }
        });
        return all.build();
    }
}
