package dev.tallowpay.store.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.store.api.AcceptLoss;
import dev.tallowpay.store.api.Deliver;
import dev.tallowpay.store.api.Parcel;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.RequestHeads;
import dev.tallowpay.store.trust.Trust;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Stands before a leader's handler while its {@link Trust} says that the group's data may be an older copy, or is one.
 * Meanwhile it answers only for keys that are settled, takes no credits or slots, and gives out no prices. Use on the loop.
 */
final class Probation implements Service {
    private static final Reply NOT_YET = new Reply.Refused(Cause.UNAVAILABLE);
    private static final Reply LOST = Reply.Answer.of(Answers.rejected(Rejection.Reason.HISTORY_LOST));
    private static final byte[] ACCEPTANCE = Request.newBuilder()
            .setCommand(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()))
            .build()
            .toByteArray();

    private final Node node;
    private final Trust trust;
    private final Trust.Host host;
    private final Service replica;
    private final KeptOut keptOut;

    Probation(Node node, Trust trust, Trust.Host host, Service replica) {
        this.node = node;
        this.trust = trust;
        this.host = host;
        this.replica = replica;
        keptOut = new KeptOut(node.loop());
    }

    KeptOut keptOut() {
        return keptOut;
    }

    void tick() {
        if (trust.lacksArchive()) {
            keptOut.noteAll();
        }
        trust.tick();
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        if (!keptOut.isEmpty() && host.isOpen() && trust.isTrusted()) {
            keptOut.logWith(replica, call.shard());
        }
        if (trust.passesNewKeys()
                && !withholdsPrices(call)
                && !Arrays.equals(call.body(), ACCEPTANCE)
                && !(host.agreement().lostHistory() && RequestHeads.isDelivery(call.body()))) {
            replica.call(call, done);
            return;
        }
        try {
            restrict(call, Request.parseFrom(call.body()), done);
        } catch (InvalidProtocolBufferException malformed) {
            replica.call(call, done);
        }
    }

    private void restrict(Call call, Request request, Consumer<Reply> done) {
        switch (request.getKindCase()) {
            case COMMAND -> restrictCommand(call, request, done);
            case QUERY -> restrictQuery(call, request.getQuery(), done);
            case IF_SETTLED, KIND_NOT_SET -> replica.call(call, done);
        }
    }

    private void restrictCommand(Call call, Request request, Consumer<Reply> done) {
        switch (request.getCommand().getKindCase()) {
            case WRITE ->
                pass(
                        call,
                        Request.newBuilder().setIfSettled(request.getCommand().getWrite()),
                        reply -> done.accept(unlessOpen(call, reply)));
            case DELIVER -> {
                Request.Builder comparisons = request.toBuilder();
                comparisons
                        .getCommandBuilder()
                        .getDeliverBuilder()
                        .getParcelsBuilderList()
                        .forEach(Parcel.Builder::clearSends);
                pass(call, comparisons, reply -> done.accept(withMappedSlots(reply)));
            }
            case ACCEPT_LOSS -> {
                if (trust.accept(request.getCommand().getAcceptLoss().getNoneKnown())) {
                    replica.call(call, done);
                } else {
                    done.accept(NOT_YET);
                }
            }
            case ACKNOWLEDGE, KIND_NOT_SET -> replica.call(call, done);
            // It would wait for ever to compare with a group that has been closed.
            case DETACH -> replica.call(call, done);
            case RESERVE, PROBE -> done.accept(withheld(call));
            case BAR,
                    BARRED,
                    REPRIEVE,
                    END_OFFERS,
                    END_TOKEN,
                    FENCE,
                    FENCE_ALL,
                    RECOUNT,
                    RESTORE_HOLD,
                    RECONCILE,
                    TICK,
                    MOVE,
                    SEAL,
                    ARCHIVED,
                    CLOSE_GROUP -> done.accept(NOT_YET);
        }
    }

    private void restrictQuery(Call call, Query query, Consumer<Reply> done) {
        switch (query.getKindCase()) {
            case LOOK_UP_KEY -> replica.call(call, reply -> done.accept(unlessOpen(call, reply)));
            case PULL -> {
                introduceLastGroup(call);
                replica.call(call, done);
            }
            // Those that it has are true, but it may have lost others.
            case REVOCATIONS -> replica.call(call, reply -> done.accept(fromOldData(reply)));
            case SHIP_AGAIN, PROGRESS, OVERDUE, SUPPLY -> done.accept(NOT_YET);
            default -> {
                if (withholdsPrices(call)) {
                    done.accept(LOST);
                } else if (trust.lacksWatermark()) {
                    replica.call(call, reply -> done.accept(fromOldData(reply)));
                } else {
                    done.accept(NOT_YET);
                }
            }
        }
    }

    /** A credit that is missing here may have arrived in what is lost. */
    private static Reply fromOldData(Reply reply) {
        if (!(reply instanceof Reply.Answer body)) {
            return reply;
        }
        Answer answer = body.as(Answer.parser());
        return answer.getFindings().hasCreditFound() && !answer.getFindings().getCreditFound()
                ? LOST
                : Reply.Answer.of(answer.toBuilder().setFromOldData(true).build());
    }

    /** Old data cannot say that it never got a slot, so a group that holds one of these must go on asking. */
    private Reply withMappedSlots(Reply reply) {
        if (!trust.lostHistory() || !(reply instanceof Reply.Answer answer)) {
            return reply;
        }
        Answer.Builder response = answer.as(Answer.parser()).toBuilder();
        if (response.hasReceipts()) {
            ByteString mapped = Placement.of(node.roster().slots()).toBytes();
            response.getReceiptsBuilder().getReceiptsBuilderList().forEach(receipt -> receipt.setMapped(mapped));
        }
        return new Reply.Answer(response.build().toByteArray());
    }

    /** Other groups would settle keys and money by them. */
    private boolean withholdsPrices(Call call) {
        return call.context().flow() == Flow.PRICE_FEED && host.isOpen() && trust.lostHistory();
    }

    /** A copy from before a growth compares with the new groups only once it has had a parcel from them. */
    private void introduceLastGroup(Call pull) {
        int shards = node.roster().shards();
        if (host.agreement().shards() < shards) {
            Parcel.Builder empty = Parcel.newBuilder().setSource(shards - 1).setDestination(pull.shard());
            pass(
                    pull,
                    Request.newBuilder()
                            .setCommand(Command.newBuilder()
                                    .setDeliver(Deliver.newBuilder().addParcels(empty))),
                    _ -> {});
        }
    }

    private void pass(Call call, Request.Builder request, Consumer<Reply> done) {
        replica.call(new Call(call.context(), call.shard(), request.build().toByteArray()), done);
    }

    /** A key that is open here may have been settled in what is lost. */
    private Reply unlessOpen(Call call, Reply reply) {
        if (!(reply instanceof Reply.Answer body)) {
            return reply;
        }
        Answer answer = body.as(Answer.parser());
        boolean open = answer.getRejection().getReason() == Rejection.Reason.HISTORY_LOST
                || (answer.getFindings().hasKey()
                        && answer.getFindings().getKey().getState() == KeyStatus.State.OPEN);
        return open ? withheld(call) : reply;
    }

    private Reply withheld(Call call) {
        return call.context().flow() == Flow.SETTLEMENT || trust.lostHistory() ? LOST : NOT_YET;
    }
}
