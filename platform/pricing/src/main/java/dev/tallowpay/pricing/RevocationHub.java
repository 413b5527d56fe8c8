package dev.tallowpay.pricing;

import com.google.protobuf.ByteString;
import dev.tallowpay.domain.Background;
import dev.tallowpay.domain.RevocationHeads;
import dev.tallowpay.domain.SlotRound;
import dev.tallowpay.domain.WantedPrices;
import dev.tallowpay.domain.WantedRevocations;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.RevocationsQuery;
import dev.tallowpay.store.api.v4.Whereabouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Tells gateways how far each shard's revocations have come. All pricing nodes pass that question on to the same one, so a
 * shard is asked a few times a second, however many gateways there are. Whichever shards that one cannot speak for, each asks itself.
 */
final class RevocationHub {
    /** A shard's word is repeated for so long. */
    private static final long FRESH_NANOS = Duration.ofMillis(400).toNanos();

    /** A shard that takes longer is left to the gateway's next call. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(150);

    /** The last word of one shard. */
    private static final class Head {
        @Nullable
        Answer said;

        long heardAt;

        /** Follows from what it said. */
        ByteString open = ByteString.EMPTY;

        /** When the question left that it answers. */
        long asOf;

        boolean asking;

        boolean isSince(long instant) {
            return said != null && asOf - instant >= 0;
        }
    }

    /**
     * @param begunAt null unless the gateway wants to know which slots the heads speak for
     * @param relayed by shard, what the hub has said of it
     */
    private record Question(
            long askedAt, @Nullable Long begunAt, Map<Integer, RevocationHeads.Head> relayed, Consumer<Reply> done) {
        boolean hasWordOf(int shard) {
            RevocationHeads.Head head = relayed.get(shard);
            return head != null && head.hasAgeNanos() && askedAt - head.getAgeNanos() - needsWordSince() >= 0;
        }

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
        var question = new Question(
                now, wanted.hasBegunNanosAgo() ? now - wanted.getBegunNanosAgo() : null, new HashMap<>(), done);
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
            if (reply instanceof Reply.Answer answer) {
                answer.as(RevocationHeads.parser())
                        .getHeadsList()
                        .forEach(head -> question.relayed.put(head.getShard(), head));
            }
            gather(question);
        });
    }

    private void gather(Question question) {
        List<Integer> shards = node.roster().groups();
        heads.keySet().retainAll(shards);
        for (int shard : shards) {
            Head head = heads.computeIfAbsent(shard, _ -> new Head());
            if (!head.asking && !head.isSince(question.needsWordSince()) && !question.hasWordOf(shard)) {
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
        store.ask(
                shard,
                Query.newBuilder().setRevocations(RevocationsQuery.getDefaultInstance()),
                answer -> {
                    if (answer.hasFindings()) {
                        Whereabouts whereabouts =
                                answer.getFindings().getRevocations().getWhereabouts();
                        head.said = answer;
                        head.open = SlotRound.openOn(shard, whereabouts).toBytes();
                        head.asOf = askedAt;
                        head.heardAt = node.loop().nanos();
                    }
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
        Map<Integer, RevocationHeads.Head> told = new HashMap<>(question.relayed);
        heads.forEach((shard, head) -> {
            boolean fresh = head.isSince(question.needsWordSince());
            all.setPartial(all.getPartial() || !(fresh || question.hasWordOf(shard)));
            Answer said = head.said;
            if (said != null && (!told.containsKey(shard) || (fresh && !question.hasWordOf(shard)))) {
                told.put(shard, describe(head, said, question).setShard(shard).build());
            }
        });
        return all.addAllHeads(told.values()).build();
    }

    private RevocationHeads.Head.Builder describe(Head head, Answer said, Question question) {
        RevocationHeads.Head.Builder told = RevocationHeads.Head.newBuilder()
                .setLatest(said.getFindings().getRevocations().getLatest())
                .setOpenDigest(digestOf(head.open))
                .setAgeNanos(question.askedAt - head.asOf)
                .setDoubted(said.getFromOldData());
        if (said.getClockMs() != 0 && head.isSince(question.needsWordSince())) {
            // The shard read its clock between the question and the answer, which a pause here may have put far apart.
            long trip = head.heardAt - head.asOf;
            told.setClockMs(
                    trip > FRESH_NANOS
                            ? 0
                            : said.getClockMs()
                                    + TimeUnit.NANOSECONDS.toMillis(node.loop().nanos() - head.heardAt));
        }
        return question.begunAt != null && head.isSince(question.begunAt) ? told.setOpen(head.open) : told;
    }

    private static int digestOf(ByteString open) {
        var digest = new CRC32C();
        digest.update(open.asReadOnlyByteBuffer());
        return open.isEmpty() ? 0 : Math.max(1, (int) (digest.getValue() >>> 1));
    }
}
