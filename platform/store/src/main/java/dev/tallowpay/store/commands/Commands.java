package dev.tallowpay.store.commands;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.Slots;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Detach;
import dev.tallowpay.store.api.v4.Fence;
import dev.tallowpay.store.api.v4.MoveAnswer;
import dev.tallowpay.store.api.v4.MoveStep;
import dev.tallowpay.store.api.v4.OrderEntry;
import dev.tallowpay.store.api.v4.Recalled;
import dev.tallowpay.store.api.v4.Reconcile;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Reserve;
import dev.tallowpay.store.api.v4.RestoreHold;
import dev.tallowpay.store.api.v4.Tick;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.format.KnownCommands;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.FlatCheckout;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.NotHere;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.Step;
import dev.tallowpay.store.table.StorageKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The way from each kind of command to the part that handles it. */
public final class Commands {
    private final Parts parts;
    private final Step step;
    private final Holdings holdings;
    private boolean appliedAWrite;

    public Commands(Parts parts) {
        this.parts = parts;
        step = parts.step;
        holdings = parts.holdings;
    }

    /** Of the last entry. */
    public boolean appliedAWrite() {
        return appliedAWrite;
    }

    /**
     * Runs the commands of one entry, and returns their answers if they are wanted.
     *
     * @param between run before every few commands. It must change no answer
     */
    public List<byte[]> run(
            List<byte[]> commands, List<@Nullable FlatCheckout> checkouts, boolean answer, Runnable between) {
        appliedAWrite = false;
        parts.writes.beginEntry();
        parts.load.beginEntry();
        List<byte[]> answers = new ArrayList<>(answer ? commands.size() : 0);
        for (int from = 0; from < commands.size(); from += Checkouts.BATCH) {
            between.run();
            int to = Math.min(commands.size(), from + Checkouts.BATCH);
            runBatch(commands.subList(from, to), checkouts.subList(from, to), answer ? answers : null);
        }
        return answers;
    }

    private void runBatch(
            List<byte[]> commands, List<@Nullable FlatCheckout> checkouts, @Nullable List<byte[]> answers) {
        parts.checkouts.prefetch(checkouts);
        for (int i = 0; i < checkouts.size(); i++) {
            FlatCheckout checkout = checkouts.get(i);
            if (checkout == null || !tryToMake(checkout, i)) {
                Answer outcome = run(commands.get(i), answers != null);
                if (answers != null) {
                    answers.add(outcome.toByteArray());
                }
            } else if (answers != null) {
                answers.add(parts.checkouts.answer(checkout));
            }
        }
    }

    private boolean tryToMake(FlatCheckout checkout, int place) {
        parts.recent.noteSearched(checkout.searchedBefore());
        try {
            holdings.requireOpen(checkout.shopper());
            changing();
            return !parts.bars.stop(checkout) && parts.checkouts.tryToMake(checkout, place);
        } catch (NotHere e) {
            return false;
        }
    }

    private Answer run(byte[] command, boolean answered) {
        Answer.Builder answer = Answer.newBuilder().setTimeMs(step.timeMs());
        long changes = holdings.changes();

        try {
            Request request = RequestChecks.parse(command);
            parts.recent.noteSearched(searchedBefore(request));
            dispatch(request, answered, answer);
        } catch (InvalidRequest e) {
            answer.setInvalid(e.reason());
        } catch (NotHere e) {
            answer.setNotHere(e.whereabouts());
        }
        if (holdings.changes() != changes) {
            parts.moves.unloading().sealWhatIsNotOpen();
        }
        Answer outcome = answer.build();
        noteEffect(outcome);
        return outcome;
    }

    /** A payment shows in its accounts, whichever way it took. Only a leader builds shipments, and builds may word an error differently. */
    private void noteEffect(Answer answer) {
        Decision decision = answer.getDecision();
        if (!answer.hasMove()
                && !(decision.hasApplied()
                        && !decision.getReplayed()
                        && decision.getApplied().getSerializedSize() == 0)) {
            parts.effects.add(
                    step.logTimeMs(),
                    answer.getKindCase().getNumber(),
                    answer.hasInvalid() ? 0 : StorageKeys.shortHash(answer.toByteArray()));
        }
    }

    private void dispatch(Request request, boolean answered, Answer.Builder answer) {
        Command command = request.getCommand();
        switch (command.getKindCase()) {
            case WRITE -> answer.mergeFrom(write(request));
            case RESERVE -> answer.mergeFrom(reserve(request));
            case BAR -> {
                parts.bars.raise(RequestChecks.check(command.getBar(), step.timeMs()));
                changing();
                answer.setBarred(holdings.describe());
            }
            case END_OFFERS -> {
                parts.warrants.endOffers(command.getEndOffers());
                changing();
                answer.setBarred(holdings.describe());
            }
            case END_TOKEN -> {
                byte[] subject =
                        holdings.requireOpen(Parties.keyOf(command.getEndToken().getSubject()));
                changing();
                parts.revoked.endToken(
                        subject, Integer.toUnsignedLong(command.getEndToken().getIssuedS()));
            }
            case BARRED -> parts.restrictions.forget(RequestChecks.check(command.getBarred(), step.timeMs()));
            case REPRIEVE -> parts.reprieves.grant(command.getReprieve());
            case FENCE -> fence(request);
            case DELIVER -> {
                step.setOpeningCredit(request.getOpeningCredit());
                step.proposeEpoch(command.getDeliver().getEpoch());
                answer.setReceipts(parts.inbox.deliver(command.getDeliver()));
            }
            case ACKNOWLEDGE -> parts.outbox.acknowledge(command.getAcknowledge());
            case PROBE -> {
                step.proposeEpoch(command.getProbe().getEpoch());
                parts.outbox.probe(command.getProbe().getDestination());
            }
            case ACCEPT_LOSS -> {
                if (!command.getAcceptLoss().getNoneKnown()) {
                    parts.links.acceptLoss();
                    parts.recounts.doubt(holdings.held());
                    parts.losses.accept(holdings.held());
                    if (step.format() >= KnownCommands.LOSS_FORMAT) {
                        // Every bar that it has lost is earlier.
                        parts.bars.raiseAll(step.timeMs());
                    }
                }
                appliedAWrite |= !parts.links.lostHistory();
            }
            case FENCE_ALL -> {
                changing();
                parts.fences.stopAllThrough(command.getFenceAll());
            }
            case RECOUNT -> {
                changing();
                parts.recounts.apply(command.getRecount());
            }
            case RESTORE_HOLD -> answer.mergeFrom(restoreHold(request));
            case RECONCILE -> answer.mergeFrom(reconcile(request));
            case TICK -> tick(command.getTick());
            case MOVE -> {
                if (command.getMove().hasTake() || command.getMove().hasReopen()) {
                    changing();
                }
                long handedOver = holdings.handedOver();
                answer.setMove(move(command.getMove(), answered));
                appliedAWrite |= holdings.handedOver() != handedOver && !parts.links.lostHistory();
                if (holdings.takeReturn()) {
                    parts.published.voidCopies();
                }
            }
            case SEAL -> parts.recent.seal();
            case ARCHIVED -> parts.recall.history().archived(command.getArchived());
            case DETACH -> detach(command.getDetach());
            case CLOSE_GROUP -> {
                InvalidRequest.unless(parts.isDrained(), "the group still has slots or notices");
                holdings.close();
            }
            case KIND_NOT_SET -> throw new InvalidRequest("not a command");
        }
    }

    private MoveAnswer move(MoveStep move, boolean answered) {
        Slots awaited = Slots.parse(move.getTake().getGranted()).minus(holdings.held());
        MoveAnswer.Builder answer = parts.moves.make(move, answered, parts.links.lostHistory()).toBuilder();
        parts.bindings.takeFrom(move.getTake());
        parts.losses.takeOldCopy(move.getTake(), awaited.within(holdings.held()));
        if (answer.hasShipment()) {
            answer.setShipment(parts.bindings.addTo(answer.getShipment()));
        }
        return answer.build();
    }

    private void detach(Detach detach) {
        int other = detach.getGroup();
        Placement latest = Holdings.placementIn(detach.getPlacement());
        if (!detach.getSettled()) {
            boolean isNews = !holdings.isDetachedFrom(other);
            holdings.detach(other, latest);
            // A copy from before this would send credits that nobody takes, so going back to one must be noticed.
            appliedAWrite |= isNews && !parts.links.lostHistory();
            return;
        }
        boolean undelivered = holdings.wasStrandedBy(other);
        holdings.forget(other, latest);
        if (!undelivered) {
            parts.outbox.forget(other);
        } else if (holdings.placement().slotsOf(other).isEmpty() && !parts.links.lostHistory()) {
            step.proposeEpoch(detach.getEpoch());
            step.takeLastOpeningCredit();
            parts.outbox.takeBack(other).forEach(parts.notices::send);
        }
    }

    private Answer write(Request request) {
        Write write = request.getCommand().getWrite();
        RequestChecks.check(write);
        byte[] owner = holdings.requireOpen(Parties.keyOf(write.getOwner()));
        Recalled sealed = recalled(owner, request);
        changing();
        step.setOpeningCredit(request.getOpeningCredit());
        step.proposeEpoch(write.getEpoch());
        parts.load.count(owner);
        return parts.restrictions.watch(
                owner, write, () -> parts.writes.decide(owner, unlessBarred(write, request.getAfterMs()), sealed));
    }

    /** A checkout that has a reservation passed the bars when that was made. */
    private Write unlessBarred(Write write, long pricedMs) {
        Checkout checkout = write.getCheckout();
        Rejection barred = write.hasCheckout() && checkout.getReservation() == 0
                ? parts.bars.objectionTo(checkout.getMerchant(), checkout.getLinesList(), pricedMs)
                : null;
        return barred == null ? write : write.toBuilder().setReject(barred).build();
    }

    private Answer reserve(Request request) {
        Reserve reserve = request.getCommand().getReserve();
        long pricedMs = request.getAfterMs();
        RequestChecks.check(reserve);
        byte[] merchant = holdings.requireOpen(Parties.keyOf(Names.merchant(reserve.getMerchant())));
        changing();
        if (parts.links.lostHistory()) {
            return Answers.rejected(Rejection.Reason.HISTORY_LOST);
        }
        Rejection barred = parts.bars.objectionTo(reserve.getMerchant(), reserve.getLinesList(), pricedMs);
        return barred == null
                ? parts.stock.reserve(merchant, reserve, request.getReservationRoomBytes())
                : Answers.rejected(barred);
    }

    private void fence(Request request) {
        Fence fence = request.getCommand().getFence();
        RequestChecks.checkText(fence.getKey());
        Parties.keyOf(Names.merchant(fence.getMerchant()));
        byte[] shopper = holdings.requireOpen(Parties.keyOf(Names.shopper(fence.getShopper())));
        Recalled sealed = recalled(shopper, request);
        changing();
        step.proposeEpoch(fence.getEpoch());
        parts.writes.fence(shopper, fence, sealed);
    }

    private Answer restoreHold(Request request) {
        RestoreHold hold = request.getCommand().getRestoreHold();
        byte[] owner = holdings.requireOpen(Parties.keyOf(RequestChecks.check(hold)));
        Recalled sealed = recalled(owner, request);
        if (parts.links.lostHistory()) {
            return Answers.rejected(Rejection.Reason.HISTORY_LOST);
        }
        changing();
        parts.restored.restore(hold, sealed);
        return Answers.APPLIED;
    }

    private Answer reconcile(Request request) {
        if (parts.links.lostHistory()) {
            return Answers.rejected(Rejection.Reason.HISTORY_LOST);
        }
        Reconcile reconcile = request.getCommand().getReconcile();
        changing();
        step.takeLastOpeningCredit();
        switch (reconcile.getKindCase()) {
            case RESTORE -> {
                OrderEntry lost = RequestChecks.check(reconcile.getRestore());
                byte[] owner = holdings.requireOpen(Parties.keyOf(lost.getOwner()));
                return parts.restored.restore(lost, recalled(owner, request));
            }
            case LOST_PAYMENTS -> parts.losses.note(reconcile.getLostPayments());
            case DONE_THROUGH_MS -> parts.losses.reconcileThrough(reconcile.getDoneThroughMs());
            case KIND_NOT_SET -> throw new InvalidRequest("unknown step of a reconciliation");
        }
        return Answers.APPLIED;
    }

    private void tick(Tick tick) {
        step.proposeEpoch(tick.getEpoch());
        step.takeLastOpeningCredit();
        if (parts.links.lostHistory()) {
            parts.upkeep.rest();
        } else {
            parts.upkeep.tick(this::changing);
        }
    }

    private Recalled recalled(byte[] owner, Request request) {
        return parts.past.isSearched(owner, searchedBefore(request))
                ? request.getRecalled()
                : parts.past.search(owner, () -> parts.recall.of(request.getCommand()));
    }

    private static OptionalLong searchedBefore(Request request) {
        return request.hasSearchedBefore() ? OptionalLong.of(request.getSearchedBefore()) : OptionalLong.empty();
    }

    private void changing() {
        parts.probes.changing();
        appliedAWrite |= !parts.links.lostHistory();
    }
}
