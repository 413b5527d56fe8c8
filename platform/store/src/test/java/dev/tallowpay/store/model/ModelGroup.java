package dev.tallowpay.store.model;

import static dev.tallowpay.store.api.Names.merchant;
import static dev.tallowpay.store.api.Names.shopper;
import static dev.tallowpay.store.api.Names.subject;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.Entry;
import dev.tallowpay.store.api.v4.Notice;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Units;
import dev.tallowpay.store.api.v4.Whereabouts;
import dev.tallowpay.store.format.KnownCommands;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * What one store group of format 4 answers, in the plainest terms: all is in memory, and searched from end to end. A store
 * is right if it answers alike. Requests are taken to be valid.
 *
 * <p>Sealing, archiving and moves change no answer, so they are not here. Neither are lost history, full outboxes, leases
 * and the published changes, which are as in format 3.
 */
public final class ModelGroup {
    private final int number;
    private final long openingCredit;
    private final ToIntFunction<Party> placement;
    private final Map<String, OwnerState> owners = new TreeMap<>(Names.BY_UTF8);
    private final Streams streams;
    private final Stock stock = new Stock(this);
    private final Holds holds = new Holds(this);
    private final Writes writes = new Writes(this, stock, holds);
    private final Fees fees = new Fees(this);
    private int format = KnownCommands.NEWEST_FORMAT;
    private long timeMs;
    private long clockMs;

    /** The placement says where this group believes an owner to be. It must be right about the group's own. */
    public ModelGroup(int number, long openingCredit, ToIntFunction<Party> placement) {
        this.number = number;
        this.openingCredit = openingCredit;
        this.placement = placement;
        streams = new Streams(number);
    }

    /** Leaves out what later formats add to answers. */
    public void stayIn(int earlierFormat) {
        format = earlierFormat;
    }

    int format() {
        return format;
    }

    /**
     * Runs a command or a query.
     *
     * @param clockMs the wall clock, which may say anything. A query ignores both times
     * @param logTimeMs never goes back
     */
    public Answer answer(Request request, long clockMs, long logTimeMs) {
        if (request.hasCommand()) {
            timeMs = Math.max(timeMs, Math.max(clockMs, request.getAfterMs()));
            this.clockMs = format >= KnownCommands.WARRANT_FORMAT && clockMs > 0 ? clockMs : timeMs;
        }
        return dispatch(request, logTimeMs).toBuilder().setTimeMs(timeMs).build();
    }

    private Answer dispatch(Request request, long logTimeMs) {

        if (ownerOf(request).filter(owner -> !holds(owner)).isPresent()) {
            return Answer.newBuilder()
                    .setNotHere(Whereabouts.getDefaultInstance())
                    .build();
        }
        return switch (request.getKindCase()) {
            case COMMAND -> run(request.getCommand(), logTimeMs);
            case QUERY -> Queries.answer(request.getQuery(), this);
            case IF_SETTLED ->
                writes.replay(request.getIfSettled()).orElse(Answers.rejected(Rejection.Reason.HISTORY_LOST));
            case KIND_NOT_SET -> throw new IllegalArgumentException("an empty request");
        };
    }

    /** Empty for a request that concerns the group as a whole. */
    public static Optional<Party> ownerOf(Request request) {
        Command command = request.getCommand();
        return switch (command.getKindCase()) {
            case WRITE -> Optional.of(command.getWrite().getOwner());
            case RESERVE -> Optional.of(merchant(command.getReserve().getMerchant()));
            case FENCE -> Optional.of(shopper(command.getFence().getShopper()));
            default ->
                request.hasIfSettled()
                        ? Optional.of(request.getIfSettled().getOwner())
                        : Optional.of(request.getQuery())
                                .filter(Query::hasOwner)
                                .map(Query::getOwner);
        };
    }

    private Answer run(Command command, long logTimeMs) {
        Answer.Builder answer = Answer.newBuilder();
        switch (command.getKindCase()) {
            case WRITE -> answer.mergeFrom(writes.decide(command.getWrite(), logTimeMs));
            case RESERVE -> answer.mergeFrom(stock.reserve(command.getReserve()));
            case FENCE -> stock.fence(command.getFence());
            case DELIVER -> answer.setReceipts(streams.deliver(command.getDeliver(), this::arrive));
            case ACKNOWLEDGE -> streams.acknowledge(command.getAcknowledge());
            case TICK -> {
                holds.expireDue();
                fees.sendDue();
                owners.values().forEach(owner -> owner.keys.values().removeIf(key -> key.expiresAt() <= logTimeMs));
            }

            case SEAL, ARCHIVED -> {}
            case BAR,
                    BARRED,
                    REPRIEVE,
                    END_OFFERS,
                    END_TOKEN,
                    PROBE,
                    ACCEPT_LOSS,
                    FENCE_ALL,
                    RECOUNT,
                    RESTORE_HOLD,
                    RECONCILE,
                    MOVE,
                    DETACH,
                    CLOSE_GROUP,
                    KIND_NOT_SET -> throw new IllegalArgumentException(command.getKindCase() + " is not modelled");
        }
        return answer.build();
    }

    private void arrive(Notice notice) {
        if (!holds(notice.getTo())) {
            streams.notePassedOn();
        }
        send(notice);
    }

    /** At once if its owner is here, and else through the outbox. */
    void send(Notice notice) {
        if (!holds(notice.getTo())) {
            streams.add(placement.applyAsInt(notice.getTo()), notice);
            return;
        }
        OwnerState owner = owner(notice.getTo());
        if (notice.hasRevokedBeforeS()) {
            owner.revokedBeforeS = Math.max(owner.revokedBeforeS, notice.getRevokedBeforeS());
        } else if (notice.hasRelease()) {
            stock.release(owner, notice.getRelease());
        } else if (notice.hasEntry()) {
            Entry entry = notice.getEntry();
            long transitMs = format >= KnownCommands.TRANSIT_FORMAT ? timeMs - entry.getTimeMs() : 0;
            owner.post(entry.toBuilder().setTransitMs(transitMs).build());
            if (entry.getKind() == Entry.Kind.FEES && format >= KnownCommands.NAMED_PLEDGE_FORMAT) {
                owner.returnableFees = Math.max(0, owner.returnableFees + entry.getChange());
            }
            if (entry.getKind() == Entry.Kind.ORDER) {
                List<Units> sold = stock.sell(owner, entry.getReservation());
                if (entry.getHoldS() > 0 || entry.getTerms().getCard()) {
                    holds.open(owner, entry, sold);
                }
                fees.follow(owner, entry);
            }
        }
    }

    /** Posts one side of a movement, and sends the other. Held money leaves a shopper's balance or returns to it. */
    void transfer(OwnerState from, Entry.Builder own) {
        Entry entry = own.setTimeMs(timeMs).build();
        from.post(entry);
        fees.follow(from, entry);
        long amount = -entry.getChange() - entry.getHeldChange() - entry.getFeeChange();
        String funder = entry.getStatus().getFunder();
        Entry.Builder other = entry.toBuilder()
                .clearKey()
                .clearChange()
                .clearHeldChange()
                .clearFeeChange()
                .setCounterparty(from.party);
        if (entry.getHoldS() > 0) {
            other.setHeldChange(amount);
        } else if (funder.isEmpty() && !entry.getTerms().getCard()) {
            other.setChange(amount - entry.getTerms().getFee())
                    .setFeeChange(entry.getTerms().getFee());
        }
        send(Notice.newBuilder().setTo(entry.getCounterparty()).setEntry(other).build());
        if (!funder.isEmpty() && amount != 0) {
            other.setCounterparty(entry.getCounterparty()).setChange(amount);
            send(Notice.newBuilder()
                    .setTo(Names.operator(funder))
                    .setEntry(other)
                    .build());
        }
    }

    OwnerState owner(Party party) {
        return owners.computeIfAbsent(subject(party), _ -> new OwnerState(party, openingCredit));
    }

    /** By their subjects. */
    Collection<OwnerState> owners() {
        return owners.values();
    }

    long timeMs() {
        return timeMs;
    }

    /** Offers and revocations go by this. */
    long clockMs() {
        return clockMs;
    }

    Stock stock() {
        return stock;
    }

    Streams streams() {
        return streams;
    }

    private boolean holds(Party party) {
        return placement.applyAsInt(party) == number;
    }
}
