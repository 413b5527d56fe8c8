package dev.tallowpay.store.queries;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.StoreLimits;
import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.CreditQuery;
import dev.tallowpay.store.api.v4.Event;
import dev.tallowpay.store.api.v4.Findings;
import dev.tallowpay.store.api.v4.GroupRecordOrBuilder;
import dev.tallowpay.store.api.v4.GroupStanding;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.ProductRecord;
import dev.tallowpay.store.api.v4.Progress;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Revocations;
import dev.tallowpay.store.api.v4.RevocationsQuery;
import dev.tallowpay.store.api.v4.Sequences;
import dev.tallowpay.store.api.v4.SettledKey;
import dev.tallowpay.store.api.v4.Text;
import dev.tallowpay.store.api.v4.Token;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.cold.Fetch;
import dev.tallowpay.store.cold.NotInMemory;
import dev.tallowpay.store.commands.Keys;
import dev.tallowpay.store.commands.Parts;
import dev.tallowpay.store.feed.FeedPages;
import dev.tallowpay.store.history.SealedOrder;
import dev.tallowpay.store.moves.Holdings;
import dev.tallowpay.store.requests.Answers;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.NotHere;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.table.FileAccess;
import dev.tallowpay.store.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers the requests that do not go through the log. */
public final class Queries {
    private static final long NOT_HERE = -1;

    private final Parts parts;
    private final Holdings holdings;
    private final GroupRecordOrBuilder group;
    private final FileAccess access;
    private final EventPages events;
    private final FeedPages feed;
    private final ProductPages products;

    public Queries(Parts parts, Table table, GroupRecordOrBuilder group, FeedPages feed) {
        this.feed = feed;
        this.parts = parts;
        this.group = group;
        holdings = parts.holdings;
        access = table.access();
        events = new EventPages(parts.past);
        products = new ProductPages(table, parts.shelves, parts.reservations, holdings);
    }

    /** It may throw {@link NotInMemory}, with nothing changed. */
    public Answer answer(byte[] bytes, long logTimeMillis) {
        Answer.Builder answer = Answer.newBuilder().setTimeMs(group.getTimeMs());
        try {
            Request request = RequestChecks.parse(bytes);
            Query query = request.getQuery();
            answer.setFromOldData(request.hasQuery() && parts.links.lostHistory());
            if (request.hasIfSettled()) {
                answer.mergeFrom(ifSettled(request.getIfSettled()));
            } else if (query.hasFeed()) {
                answer.mergeFrom(feed.answer(query.getFeed()));
            } else if (query.hasOwner()) {
                answer.mergeFrom(aboutOwner(query, request.getOpeningCredit()));
                answer.setUnreconciled(parts.losses.isUnreconciled(Parties.keyOf(query.getOwner())));
            } else {
                answer.setUnreconciled(query.hasSequences() && parts.losses.unreconciledMs() != 0);
                answer.setFindings(aboutShard(query, logTimeMillis));
            }
        } catch (InvalidRequest e) {
            answer.setInvalid(e.reason());
        } catch (NotHere e) {
            answer.setNotHere(e.whereabouts());
        }
        return answer.build();
    }

    public GroupStanding standing() {
        return parts.load
                .addTo(GroupStanding.newBuilder())
                .setFormat(group.getFormat())
                .setGiving(parts.moves.departures().giving())
                .putAllResumedAfter(parts.links.resumedAfter())
                .setUnreconciledMs(parts.losses.unreconciledMs())
                .setDrained(parts.isDrained())
                .setClosed(holdings.isClosed())
                .addAllDetached(IntStream.range(0, holdings.shards())
                        .filter(this::isDoneWith)
                        .boxed()
                        .toList())
                .build();
    }

    /** What is found for each. If any needs the disk, all that do are fetched together. */
    static <A, B> List<B> forEachOf(List<A> wanted, Function<A, Optional<B>> find) {
        InvalidRequest.unless(wanted.size() <= StoreLimits.READS, "too many reads");
        List<B> found = new ArrayList<>();
        List<Fetch> missing = new ArrayList<>();
        for (A each : wanted) {
            try {
                find.apply(each).ifPresent(found::add);
            } catch (NotInMemory e) {
                missing.addAll(e.fetches());
            }
        }
        if (!missing.isEmpty()) {
            throw new NotInMemory(missing);
        }
        return found;
    }

    private Answer ifSettled(Write write) {
        if (write.hasWarrant()
                && standingOf(write.getOwner(), write.getWarrant().getIssuedS()) == Token.Standing.REVOKED) {
            return Answers.rejected(Rejection.Reason.TOKEN_REVOKED);
        }
        SettledKey settled = key(write.getOwner(), write.getKey().getText());
        return settled == null
                ? Answers.rejected(Rejection.Reason.HISTORY_LOST)
                : parts.restrictions.addTo(Keys.replay(settled, write), write);
    }

    private @Nullable SettledKey key(Party party, Text key) {
        byte[] owner = holdings.requireOpen(Parties.keyOf(party));
        parts.past.requireSearchable(owner);
        byte[] serial = Names.serial(RequestChecks.checkText(key)).toByteArray();
        return parts.keys.find(owner, serial, parts.recall.key(party, key));
    }

    private Answer aboutOwner(Query query, long openingCredit) {
        Party party = query.getOwner();
        byte[] owner = holdings.requireOpen(Parties.keyOf(party));
        parts.past.requireSearchable(owner);
        Findings.Builder findings = Findings.newBuilder();
        switch (query.getKindCase()) {
            case ACCOUNT ->
                findings.setAccount(parts.accounts.get(owner, openingCredit).toAccount());
            case LOOK_UP_KEY -> {
                SettledKey settled = key(party, query.getLookUpKey());
                if (settled == null && parts.links.lostHistory()) {
                    return Answers.rejected(Rejection.Reason.HISTORY_LOST);
                }
                findings.setKey(settled == null ? KeyStatus.getDefaultInstance() : statusOf(settled));
            }
            case ORDER -> {
                return order(party, query.getOrder());
            }
            case EVENTS -> {
                long entries = parts.accounts.get(owner, 0).sequence();
                if (!events.hasCursor(party, entries, query.getEvents())) {
                    return Answers.rejected(Rejection.Reason.UNKNOWN_CURSOR);
                }
                findings.setEvents(events.read(party, entries, query.getEvents(), group.getFormat()));
            }
            case FIND_CREDIT -> {
                findings.setCreditFound(hasArrived(party, owner, query.getFindCredit()));
                if (!findings.getCreditFound() && parts.links.lostHistory()) {
                    return Answers.rejected(Rejection.Reason.HISTORY_LOST);
                }
            }
            case CART -> findings.setCart(parts.carts.read(owner));
            case PRODUCTS -> findings.setProducts(products.ofMerchant(owner, query.getProducts()));
            case SUPPLY -> {
                ProductRecord product = parts.shelves.get(owner, query.getSupply());
                if (product.getDoubt() != 0 || parts.links.lostHistory()) {
                    return Answers.rejected(Rejection.Reason.HISTORY_LOST);
                }
                findings.setSupply(parts.stock.supplyOf(owner, product));
            }
            default -> throw new InvalidRequest("not a query about an owner");
        }
        return Answer.newBuilder().setFindings(findings).build();
    }

    private Answer order(Party party, OrderId id) {
        Answer.Builder answer = Answer.newBuilder();
        if (party.hasShopper() && party.getShopper().equals(id.getShopper())) {
            answer.addAllOtherSellers(parts.losses.sellersOf(id));
        }
        SealedOrder order = orderOf(party, id);
        Event sale = order.sale();
        if (sale == null) {
            return answer.mergeFrom(Answers.rejected(Rejection.Reason.UNKNOWN_ORDER))
                    .build();
        }
        answer.getFindingsBuilder()
                .getOrderBuilder()
                .setSale(EventPages.eventOf(sale.getSequence(), sale.getEntry()))
                .setStatus(requireNonNull(order.status()));
        return answer.build();
    }

    private boolean hasArrived(Party party, byte[] owner, CreditQuery credit) {
        if (credit.getRevokedBeforeS() != 0) {
            return parts.revoked.has(owner, credit.getRevokedBeforeS());
        }
        return parts.past.hasCredit(party, credit);
    }

    private SealedOrder orderOf(Party party, OrderId id) {
        try {
            return parts.past.order(party, id);
        } catch (NotInMemory e) {
            if (e.needsArchive() && party.equals(Names.shopper(id.getShopper()))) {
                return parts.unfunded.find(Parties.keyOf(party), id.getSerial()).orElseThrow(() -> e);
            }
            throw e;
        }
    }

    private static KeyStatus statusOf(SettledKey settled) {
        if (settled.getApplied().hasReferredTo()) {
            return KeyStatus.newBuilder()
                    .setReferredTo(settled.getApplied().getReferredTo())
                    .build();
        }
        return KeyStatus.newBuilder()
                .setState(settled.hasDeclined() ? KeyStatus.State.NOT_APPLIED : KeyStatus.State.APPLIED)
                .setRequestId(settled.getKey().getRequestId())
                .build();
    }

    private Findings.Builder aboutShard(Query query, long logTimeMillis) {
        Findings.Builder findings = Findings.newBuilder();
        return switch (query.getKindCase()) {
            case TAIL ->
                findings.setOffers(parts.published.tail(query.getTail()).setWhereabouts(holdings.describe()));
            case CATALOG ->
                findings.setCatalog(products.ofShard(query.getCatalog())
                        .setChangesPosition(parts.published.position())
                        .setChangesMark(parts.published.mark())
                        .setWhereabouts(holdings.describe()));
            case PULL ->
                findings.setPulled(parts.outbox.pull(query.getPull(), logTimeMillis).toBuilder()
                        .setMoveWaits(parts.moves.departures().waitsForARelay(logTimeMillis)));
            case PROGRESS -> findings.setProgress(progress());
            case OVERDUE ->
                findings.setOverdue(parts.reservations.madeBy(
                        group.getTimeMs()
                                - Integer.toUnsignedLong(query.getOverdue().getOlderThanMs()),
                        Integer.toUnsignedLong(query.getOverdue().getSkip()),
                        query.getOverdue().getLimit(),
                        holdings::isOpen));
            case SEQUENCES ->
                findings.setSequences(Sequences.newBuilder()
                        .addAllSequences(forEachOf(
                                query.getSequences().getOwnersList(),
                                party -> Optional.of(sequenceOf(Parties.keyOf(party))))));
            case REVOCATIONS -> findings.setRevocations(revocations(query.getRevocations()));
            case STANDING -> findings.setStanding(standing());
            case SHIP_AGAIN -> {
                // It cannot stop halfway, and only an operator asks, after a loss.
                access.setMemoryOnly(false);
                yield findings.setShipment(parts.shipAgain(query.getShipAgain()));
            }
            default -> throw new InvalidRequest("not a query");
        };
    }

    private Revocations.Builder revocations(RevocationsQuery query) {
        return query.hasAfter()
                ? parts.revoked.changedAfter(query.getAfter())
                : Revocations.newBuilder()
                        .setLatest(parts.revoked.latest())
                        .setWhereabouts(holdings.describe())
                        .addAllStandings(forEachOf(
                                query.getTokensList(),
                                token -> Optional.of(standingOf(token.getSubject(), token.getIssuedS()))));
    }

    private Token.Standing standingOf(Party subject, int issuedS) {
        byte[] owner = Parties.keyOf(subject);
        return holdings.isOpen(owner)
                ? parts.revoked.standing(owner, Integer.toUnsignedLong(issuedS))
                : Token.Standing.UNSAID;
    }

    private long sequenceOf(byte[] owner) {
        return holdings.isOpen(owner) ? parts.accounts.get(owner, 0).sequence() : NOT_HERE;
    }

    private Progress progress() {
        parts.upkeep.noteTimeAsked();
        return Progress.newBuilder()
                .setSentBeforeMs(parts.outbox.sentBeforeMs())
                .setPassedOn(group.getPassedOn() + holdings.handedOver())
                .addAllGroups(IntStream.range(0, holdings.shards())
                        .filter(other -> other != holdings.number() && !isDoneWith(other))
                        .boxed()
                        .toList())
                .build();
    }

    private boolean isDoneWith(int other) {
        return !parts.outbox.isConcernedWith(other);
    }
}
