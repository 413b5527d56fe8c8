package dev.tallowpay.store.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Decision;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.StoreRequest;
import dev.tallowpay.store.api.StoreResponse;
import dev.tallowpay.store.state.Agreement;
import dev.tallowpay.store.state.StateMachine;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stands before a leader's handler while the group's data may be an older copy: after two of its replicas have
 * {@linkplain Restarts started}, until it has compared its history with every other group's. And while it is known to be
 * one, since the log lacks the {@link Watermark}. Meanwhile it answers only for keys that are settled, takes no credits
 * or slots, and gives out no prices. Nothing here is replicated. Use on the loop.
 */
final class Probation implements Service {
    private static final Reply NOT_YET = new Reply.Refused(Cause.UNAVAILABLE);
    private static final Reply LOST = new Reply.Answer(StoreResponse.newBuilder()
            .setDecision(Decision.newBuilder().setState(Decision.State.HISTORY_LOST))
            .build()
            .toByteArray());
    private static final byte[] ACCEPTANCE = StoreRequest.newBuilder()
            .setAcceptLoss(AcceptLoss.getDefaultInstance())
            .build()
            .toByteArray();

    private final Node node;
    private final Raft raft;
    private final Supplier<Map<String, Object>> state;
    private final Service replica;
    private final Watermark watermark;
    private final BooleanSupplier open;
    private final Restarts restarts;
    private final ForgottenTerms forgottenTerms;

    /** A leader that had the whole history once keeps it for its term. */
    private long trustedTerm;

    /**
     * @param state gives the state machine's latest status
     * @param open whether this replica leads, and has applied all that earlier leaders wrote
     */
    Probation(
            Node node,
            int self,
            Raft raft,
            Watermark watermark,
            Supplier<Map<String, Object>> state,
            BooleanSupplier open,
            Service replica) {
        this.watermark = watermark;
        this.open = open;
        this.node = node;
        this.raft = raft;
        this.state = state;
        this.replica = replica;
        restarts = new Restarts(self);
        forgottenTerms = new ForgottenTerms(raft, self, watermark);
    }

    /** Call before the Raft core gets the message. */
    void hear(int from, Message message) {
        if (message.getWatermarkIndex() > 0) {
            watermark.hear(new Position(message.getWatermarkIndex(), message.getWatermarkTerm()));
        }
        forgottenTerms.hear(from, message);
        restarts.hear(from, message, raft.term(), raft.state() != Raft.State.REJOINING);
        if (message.hasAppendReply() && message.getTerm() == raft.term() && leads() && !inDoubt()) {
            restarts.forget();
        }
    }

    /** Call before each round, so that no request gets past news of the watermark. The log ends at {@code last}. */
    void checkLead(Position last) {
        forgottenTerms.deposeIfBehind(last);
    }

    /** Adds what this replica knows to a message of the Raft core. */
    Message annotate(Message message) {
        boolean doubt = leads() ? inDoubt() : restarts.mayHaveLostWrites();
        if (message.hasInquiry() || message.hasReport()) {
            Position mark = watermark.position();
            return message.toBuilder()
                    .setDoubt(doubt)
                    .setLeads(leads())
                    .setWatermarkIndex(mark.index())
                    .setWatermarkTerm(mark.term())
                    .build();
        }
        return doubt ? message.toBuilder().setDoubt(true).build() : message;
    }

    /** {@code last} is where this replica's log ends. */
    void addTo(Map<String, Object> facts, Position last) {
        if (raft.state() == Raft.State.REJOINING && !last.covers(watermark.position())) {
            facts.put("below_watermark", true);
        }
        if (lacksWatermark()) {
            facts.putIfAbsent(Agreement.HISTORY_LOST, "this group lacks writes that its replicas had applied");
        }
        if (lostAndUncompared() || (!lacksWatermark() && inDoubt())) {
            facts.put("awaits_comparison", "it takes no new keys until a ledger has reached every other group");
        }
    }

    boolean lostHistory() {
        return lacksWatermark() || Agreement.lostHistory(state.get());
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        if (!inDoubt()
                && !lacksWatermark()
                && !withholdsPrices(call)
                && !(concernsALoss(call) && Agreement.lostHistory(state.get()))) {
            replica.call(call, done);
            return;
        }
        try {
            restrict(call, StoreRequest.parseFrom(call.body()), done);
        } catch (InvalidProtocolBufferException malformed) {
            replica.call(call, done);
        }
    }

    private static boolean concernsALoss(Call call) {
        return StateMachine.isDelivery(call.body()) || Arrays.equals(call.body(), ACCEPTANCE);
    }

    private void restrict(Call call, StoreRequest request, Consumer<Reply> done) {
        switch (request.getKindCase()) {
            case TRANSACTION, TRANSFER, CLOSE_KEY, LOOK_UP_KEY ->
                pass(
                        call,
                        StoreRequest.newBuilder().setIfSettled(request),
                        reply -> done.accept(
                                call.context().flow() != Flow.SETTLEMENT && onlyInDoubt(reply) ? NOT_YET : reply));
            case DELIVER -> {
                Deliver.Builder comparisons = request.getDeliver().toBuilder();
                comparisons.getParcelsBuilderList().forEach(Parcel.Builder::clearSends);
                pass(
                        call,
                        StoreRequest.newBuilder().setDeliver(comparisons),
                        reply -> done.accept(withUnsureSlots(call.shard(), reply)));
            }
            case PULL -> {
                introduceLastGroup(call);
                replica.call(call, done);
            }
            case ACCEPT_LOSS -> {
                if (lostAndUncompared() || (open.getAsBoolean() && lostHistory() && forgottenTerms.leap())) {
                    done.accept(NOT_YET);
                    return;
                }
                long term = raft.term();
                // Or a power cut would bring the old watermark back, and the loss with it.
                watermark.syncNextWrite();
                replica.call(call, reply -> {
                    if (reply instanceof Reply.Answer) {
                        trustedTerm = Math.max(trustedTerm, term);
                    }
                    done.accept(reply);
                });
            }
            case ACKNOWLEDGE, IF_SETTLED, KIND_NOT_SET -> replica.call(call, done);
            case QUERY, TAIL -> {
                if (withholdsPrices(call)) {
                    done.accept(
                            request.getQuery().getHeedsLoss()
                                            || request.getTail().getHeedsLoss()
                                    ? LOST
                                    : NOT_YET);
                } else if (lacksWatermark()) {
                    replica.call(call, done);
                } else {
                    done.accept(NOT_YET);
                }
            }
            case GIVE, ADVANCE, SHIPMENT, SHIP_AGAIN -> done.accept(NOT_YET);
        }
    }

    /** Old data cannot say that it never got a slot, so a group that holds one of these must go on asking. */
    private Reply withUnsureSlots(int shard, Reply reply) {
        if (!lostHistory() || !(reply instanceof Reply.Answer answer)) {
            return reply;
        }
        StoreResponse.Builder response = answer.as(StoreResponse.parser()).toBuilder();
        if (response.hasReceipts()) {
            ByteString mapped =
                    Placement.of(node.roster().slots()).slotsOf(shard).toBytes();
            response.getReceiptsBuilder().getReceiptsBuilderList().forEach(receipt -> receipt.setUnsureSlots(mapped));
        }
        return new Reply.Answer(response.build().toByteArray());
    }

    /** Other groups would settle keys and money by them. */
    private boolean withholdsPrices(Call call) {
        return call.context().flow() == Flow.PRICE_FEED && open.getAsBoolean() && lostHistory();
    }

    /** A copy from before a growth compares with the new groups only once it has had a parcel from them. */
    private void introduceLastGroup(Call pull) {
        int shards = node.roster().shards();
        if (!Agreement.heardOf(state.get(), shards)) {
            Parcel.Builder empty = Parcel.newBuilder().setSource(shards - 1).setDestination(pull.shard());
            pass(pull, StoreRequest.newBuilder().setDeliver(Deliver.newBuilder().addParcels(empty)), _ -> {});
        }
    }

    private void pass(Call call, StoreRequest.Builder request, Consumer<Reply> done) {
        replica.call(new Call(call.context(), call.shard(), request.build().toByteArray()), done);
    }

    private boolean onlyInDoubt(Reply reply) {
        return reply instanceof Reply.Answer answer
                && answer.as(StoreResponse.parser()).getDecision().getState() == Decision.State.HISTORY_LOST
                && !lostHistory();
    }

    /** Any write of this term raises the watermark past what is lost, and only the operator's word gets through. */
    private boolean lacksWatermark() {
        Position mark = watermark.position();
        return mark.term() < raft.term() && open.getAsBoolean() && Openings.wentOnWithout(raft.lineage(), mark);
    }

    /** Old data may take slots for its own that another group holds by now, and only that group can say so. */
    private boolean lostAndUncompared() {
        return open.getAsBoolean() && lostHistory() && node.roster().shards() > 1 && !compared();
    }

    private boolean inDoubt() {
        if (trustedTerm == raft.term() || !leads()) {
            return false;
        }
        // A cluster of one group has nobody to ask.
        if (restarts.mayHaveLostWrites() && node.roster().shards() > 1 && !compared()) {
            return true;
        }
        trustedTerm = raft.term();
        return false;
    }

    private boolean leads() {
        return raft.state() == Raft.State.LEADER;
    }

    private boolean compared() {
        return Agreement.compared(state.get(), raft.term(), node.roster().shards());
    }
}
