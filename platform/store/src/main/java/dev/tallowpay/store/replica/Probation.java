package dev.tallowpay.store.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.control.wire.LeaderReport;
import dev.tallowpay.raft.EntryId;
import dev.tallowpay.raft.Openings;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Raft;
import dev.tallowpay.raft.wire.Message;
import dev.tallowpay.raft.wire.Start;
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
import dev.tallowpay.store.state.Agreement;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stands before a leader's handler while the group's data may be an older copy: after two of its replicas have
 * {@linkplain Restarts started}, until it has {@linkplain MarkCheck checked its mark} and compared its history with the
 * groups that run. And while it is known to be one, since the log lacks the {@link Watermark}. Meanwhile it answers only for
 * keys that are settled, takes no credits or slots, and gives out no prices. Nothing here is replicated. Use on the loop.
 */
final class Probation implements Service {
    private static final Reply NOT_YET = new Reply.Refused(Cause.UNAVAILABLE);
    private static final Reply LOST = Reply.Answer.of(Answers.rejected(Rejection.Reason.HISTORY_LOST));
    private static final byte[] ACCEPTANCE = Request.newBuilder()
            .setCommand(Command.newBuilder().setAcceptLoss(AcceptLoss.getDefaultInstance()))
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
    private final MarkCheck markCheck;
    private final Supplier<Position> logEnd;
    private final KeptOut keptOut;

    /** A leader that had the whole history once keeps it for its term. */
    private long trustedTerm;

    /** The starts that were known when this replica began to lead. The checks of its term may be older than any other. */
    private Set<Start> startsBeforeLead = Set.of();

    private long ledTerm;

    /**
     * @param state gives the state machine's latest status
     * @param open whether this replica leads, and has applied all that earlier leaders wrote
     */
    Probation(
            Node node,
            int self,
            Raft raft,
            Watermark watermark,
            ArchivedMarks archivedMarks,
            Supplier<Position> logEnd,
            Supplier<Map<String, Object>> state,
            BooleanSupplier open,
            Service replica) {
        this.watermark = watermark;
        this.open = open;
        this.node = node;
        this.raft = raft;
        this.state = state;
        this.replica = replica;
        this.logEnd = logEnd;
        keptOut = new KeptOut(node.loop());
        markCheck = new MarkCheck(raft, watermark, archivedMarks);
        restarts = new Restarts(self, new SecureRandom().nextLong() | 1);
        forgottenTerms = new ForgottenTerms(raft, self, watermark);
    }

    /** Call before the Raft core gets the message. */
    void hear(int from, Message message) {
        message.getWritesList().forEach(write -> watermark.hear(EntryId.of(write)));
        forgottenTerms.hear(from, message);
        restarts.hear(from, message, raft.term(), raft.state() != Raft.State.REJOINING);
        if (message.hasAppendReply() && message.getTerm() == raft.term() && leads() && !inDoubt()) {
            restarts.forget();
        }
    }

    /** Call before each round, so that no request gets past news of the watermark. */
    void checkLead() {
        forgottenTerms.deposeIfBehind(logEnd.get());
    }

    /** Adds what this replica knows to a message of the Raft core. */
    Message annotate(Message plain) {
        Message message = restarts.annotate(plain, leads() ? inDoubt() : restarts.mayHaveLostWrites());
        boolean ofAStart = message.hasInquiry() || message.hasReport();
        Optional<EntryId> missing = watermark.missing();
        if (!ofAStart && missing.isEmpty()) {
            return message;
        }
        Message.Builder annotated = message.toBuilder();
        missing.ifPresent(write -> annotated.addWrites(write.toWire()));
        if (ofAStart) {
            annotated.setLeads(leads()).addWrites(watermark.latest().toWire());
        }
        return annotated.build();
    }

    KeptOut keptOut() {
        return keptOut;
    }

    void tick() {
        if (lacksArchive()) {
            keptOut.noteAll();
        }
        if (open.getAsBoolean() && markCheck.archiveIsDue() && trusted()) {
            markCheck.archiveMark();
        } else if (awaitsArchive() || lacksArchive()) {
            markCheck.askArchiveAgain();
        }
    }

    private boolean awaitsArchive() {
        return markCheck.needsArchive() && inDoubt();
    }

    /** Whether, with this replica as leader, the group could wait in vain for an archive that another may reach. */
    boolean lacksArchive() {
        return markCheck.archiveIsOutOfReach() && (leads() ? awaitsArchive() : restarts.mayHaveLostWrites());
    }

    void confirm(Confirmation confirmation) {
        markCheck.lookUp(confirmation.getMark());
        if (open.getAsBoolean() && inDoubt()) {
            markCheck.hear(confirmation);
            forgottenTerms.pass(confirmation.getMark().getTerm());
        }
    }

    /** Whether this leader's history is known to be whole. */
    boolean trusted() {
        return !inDoubt() && !lostHistory() && logEnd.get().covers(watermark.position());
    }

    void addTo(LeaderReport.Builder report, Position applied) {
        if (inDoubt()) {
            report.setDoubt(markCheck.question());
        } else if (trusted()) {
            report.setMark(markCheck.mark(applied));
        }
    }

    boolean belowWatermark() {
        return raft.state() == Raft.State.REJOINING && !logEnd.get().covers(watermark.position());
    }

    void addTo(Map<String, Object> facts) {
        if (belowWatermark()) {
            facts.put("below_watermark", true);
        }
        if (lacksWatermark()) {
            facts.putIfAbsent(Agreement.HISTORY_LOST, "this group lacks writes that its replicas had applied");
        }
        if (lostAndUncompared() || (!lacksWatermark() && inDoubt())) {
            String awaited = lostHistory() || markCheck.passed().isPresent()
                    ? "a ledger has reached the other groups"
                    : markCheck.needsArchive()
                            ? "it has read the archive, or 'accept-loss' vouches that no disk is an old copy"
                            : "the control group has confirmed its position";
            facts.put("awaits_comparison", "it takes no new keys until " + awaited);
        }
    }

    boolean lostHistory() {
        return lacksWatermark() || Agreement.lostHistory(state.get());
    }

    @Override
    public void call(Call call, Consumer<Reply> done) {
        if (!keptOut.isEmpty() && open.getAsBoolean() && trusted()) {
            keptOut.logWith(replica, call.shard());
        }
        if (!inDoubt()
                && !lacksWatermark()
                && !withholdsPrices(call)
                && !Arrays.equals(call.body(), ACCEPTANCE)
                && !(RequestHeads.isDelivery(call.body()) && Agreement.lostHistory(state.get()))) {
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
                if (!open.getAsBoolean()
                        || lostAndUncompared()
                        || (lostHistory()
                                && (request.getCommand().getAcceptLoss().getNoneKnown() || forgottenTerms.leap()))) {
                    done.accept(NOT_YET);
                    return;
                }
                // Before the entry leaves, so that no replica holds it and still doubts. A loss stays until it is
                // applied.
                trust(restarts.uncleared());
                // Or a power cut would bring the old watermark back, and the loss with it.
                watermark.syncNextWrite();
                replica.call(call, done);
            }
            case ACKNOWLEDGE, KIND_NOT_SET -> replica.call(call, done);
            // It would wait for ever to compare with a group that has been closed.
            case DETACH -> replica.call(call, done);
            case RESERVE, PROBE -> done.accept(withheld(call));
            case BAR,
                    BARRED,
                    REPRIEVE,
                    FENCE,
                    FENCE_ALL,
                    RECOUNT,
                    RESTORE_HOLD,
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
            case SHIP_AGAIN, PROGRESS, OVERDUE, SUPPLY -> done.accept(NOT_YET);
            default -> {
                if (withholdsPrices(call)) {
                    done.accept(LOST);
                } else if (lacksWatermark()) {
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
        if (!lostHistory() || !(reply instanceof Reply.Answer answer)) {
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
        return call.context().flow() == Flow.PRICE_FEED && open.getAsBoolean() && lostHistory();
    }

    /** A copy from before a growth compares with the new groups only once it has had a parcel from them. */
    private void introduceLastGroup(Call pull) {
        int shards = node.roster().shards();
        if (!Agreement.heardOf(state.get(), shards)) {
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
        return call.context().flow() == Flow.SETTLEMENT || lostHistory() ? LOST : NOT_YET;
    }

    private boolean lacksWatermark() {
        Position mark = watermark.position();
        return open.getAsBoolean()
                && (watermark.showsLoss()
                        || (mark.term() < raft.term() && Openings.wentOnWithout(raft.lineage(), mark)));
    }

    /** Old data may take slots for its own that another group holds by now, and only that group can say so. */
    private boolean lostAndUncompared() {
        return open.getAsBoolean() && lostHistory() && node.roster().shards() > 1 && !compared();
    }

    Position watermark() {
        return watermark.position();
    }

    Position logEnd() {
        return logEnd.get();
    }

    boolean inDoubt() {
        if (trustedTerm == raft.term() || !leads()) {
            return false;
        }
        if (ledTerm != raft.term()) {
            ledTerm = raft.term();
            startsBeforeLead = restarts.uncleared();
        }
        if (!restarts.mayHaveLostWrites()) {
            trust(Set.of());
        } else if (markCheck.passed().filter(this::comparedAsAsked).isPresent()) {
            trust(startsBeforeLead);
        }
        return trustedTerm != raft.term();
    }

    private void trust(Set<Start> cleared) {
        trustedTerm = raft.term();
        restarts.clear(cleared, logEnd.get());
    }

    private boolean leads() {
        return raft.state() == Raft.State.LEADER;
    }

    /** Without a mark, or on disks from before it, any group that has begun may be the only one to know of a loss. */
    private boolean comparedAsAsked(Confirmation confirmation) {
        return markCheck.holds(confirmation.getMark())
                ? Agreement.comparedWith(state.get(), raft.term(), confirmation.getLiveGroupsList())
                : node.roster().shards() == 1 || compared();
    }

    private boolean compared() {
        return Agreement.compared(state.get(), raft.term(), node.roster().shards(), markCheck.unusedGroups());
    }
}
