package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Operation;
import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.domain.ShardClocks;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.api.OfferBodies.Draft;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.overload.Began;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.api.v4.Warrant;
import java.util.Locale;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns a routed request into an attempt: whether its caller may ask, for what, and by when. */
final class AttemptReader {
    /** Of a subject and a request id, which its exchange keeps. */
    private static final int USUAL_NAMES_BYTES = 96;

    private final Hashes hashes;
    private final Features features;
    private final RevocationCopy revocations;
    private final OfferedCheckouts offers;
    private final Supplier<Placement> placement;
    private final RandomGenerator random;
    private final FieldWriter writer = new FieldWriter();

    AttemptReader(
            TokenKeys keys,
            Features features,
            RevocationCopy revocations,
            OfferedCheckouts offers,
            Supplier<Placement> placement,
            RandomGenerator random) {
        this.offers = offers;
        this.revocations = revocations;
        this.features = features;
        this.hashes = new Hashes(keys.salt());
        this.placement = placement;
        this.random = random;
    }

    /**
     * A request whose caller and headers have been checked.
     *
     * @param draft if it asks for an offer. The subject is then the offer's shopper
     */
    record Opened(
            Inbound inbound,
            Target target,
            String subject,
            long issuedAtS,
            long readAt,
            @Nullable String key,
            @Nullable Draft draft,
            Head head) {
        /** If it is refused, it gets no slot, unless it came to one or closes a key. */
        Opened leavingSlotsToOthers() {
            return head.ticket() != null || head.endsDoubt()
                    ? this
                    : new Opened(inbound, target, subject, issuedAtS, readAt, key, draft, head.withoutPatience());
        }
    }

    private record HolderOfSlot(Supplier<Placement> placement, int slot) implements IntSupplier {
        @Override
        public int getAsInt() {
            return placement.get().shardOfSlot(slot);
        }
    }

    /** Reads all but the body, which is enough to refuse the attempt and book its return. */
    Opened open(Inbound inbound, Target target, Valid token, Deadline deadline, int number, long now)
            throws BadRequest {
        Route route = target.route();
        Party party = requireNonNull(Party.of(token.subject()));
        if (!route.permits(party)) {
            throw Problem.FORBIDDEN.because("the token is a " + party.name().toLowerCase(Locale.ROOT)
                    + "'s, which may not " + route.method + " " + route.template);
        }
        if (token.readOnly() && route.changesAnything()) {
            throw Problem.FORBIDDEN.because(
                    "the token's scope is read, so it may not " + route.method + " " + route.template);
        }
        Envelope.checkUnconditional(inbound, route.write());
        String key = route.keyed ? AttemptHeaders.key(inbound) : null;
        // One operator makes every shopper's offers. They must neither count as one heavy caller, nor wait for its
        // shard.
        Draft draft = route == Route.MAKE_OFFER ? OfferBodies.draft(inbound.body(), party.id(token.subject())) : null;
        String subject = draft == null
                ? token.subject()
                : Party.SHOPPER.subject(draft.offer().getShopper());
        byte[] subjectInUtf8 = subject.getBytes(UTF_8);
        long caller = hashes.of(subjectInUtf8);
        int slot = Placement.slotOf(subjectInUtf8);
        IntSupplier holder = new HolderOfSlot(placement, slot);
        Head head = new Head(
                route.flow,
                holder.getAsInt(),
                intention(inbound, target, caller, key),
                route.keyed,
                route == Route.CLOSE_KEY,
                // When a card processor wakes, one operator funds many shoppers' orders at once.
                route == Route.FUND ? Hashes.extend(caller, inbound.target()) : caller,
                inbound.readyAt(),
                deadline,
                number,
                AttemptHeaders.patienceNanos(inbound),
                AttemptHeaders.ticket(inbound),
                token.keyVersion(),
                holder,
                Began.ageNanos(AttemptHeaders.beganMillis(inbound, key), now - inbound.readyAt()));
        return new Opened(inbound, target, subject, token.issuedAtS(), now, key, draft, head);
    }

    private static long intention(Inbound inbound, Target target, long caller, @Nullable String key) throws BadRequest {
        if (target.route() == Route.CLOSE_KEY) {
            return ~Hashes.extend(caller, OperationReader.keyIn(target));
        }
        return key != null
                ? Hashes.extend(caller, Texts.ascii(key))
                : Hashes.extend(Hashes.extend(~caller, inbound.target()), inbound.body());
    }

    Attempt read(Opened opened, String requestId) throws BadRequest {
        Route route = opened.target().route();
        if (route != Route.CHECKOUT) {
            Payload asked = route == Route.QUOTE
                    ? OrderBody.ofQuote(opened.inbound().body()).asQuote(writer)
                    : operation(opened);
            return attempt(opened, asked, asked, requestId);
        }
        OrderBody checkout = OrderBody.ofCheckout(opened.inbound().body());
        if (checkout.clearsBought()) {
            features.require(Features.MARKETPLACE, "this request");
        }
        Payload asked = checkout.asCheckout(writer);
        Payload sent = offers.concern(checkout)
                ? offers.inPlaceOf(checkout, opened.subject(), requireNonNull(opened.key()))
                : asked;
        return attempt(opened, asked, sent, requestId);
    }

    private Payload operation(Opened opened) throws BadRequest {
        Draft draft = opened.draft();
        Request built = draft == null
                ? OperationReader.read(opened.target(), opened.inbound().body())
                : Request.newBuilder().setQuote(draft.offer().getBasket()).build();
        if (built.hasReadOrder() && Party.of(opened.subject()) == Party.OPERATOR) {
            built = Request.newBuilder().setReadAnyOrder(built.getReadOrder()).build();
        }
        features.require(Operation.of(built.getOperationCase()).format(), "this request");
        return Payload.of(built);
    }

    private Attempt attempt(Opened opened, Payload asked, Payload sent, String requestId) {
        Span merchant = sent.merchant();
        Head head = opened.head();
        long tenant = merchant.length() == 0
                ? head.caller()
                : hashes.of(Party.MERCHANT.subject(merchant).array());
        Inbound inbound = opened.inbound();
        return new Attempt(
                head,
                encode(opened, asked.bytes(), sent, requestId),
                AttemptHeaders.trace(inbound, random),
                tenant,
                sent.lines(),
                inbound.cancellation(),
                Math.max(0, opened.subject().length() + requestId.length() - USUAL_NAMES_BYTES));
    }

    /** The fingerprint is of what was asked, whatever operation is sent for it. */
    private byte[] encode(Opened opened, byte[] asked, Payload sent, String requestId) {
        writer.span(Request.CALLER_FIELD_NUMBER, Span.of(opened.subject()))
                .span(Request.REQUEST_ID_FIELD_NUMBER, Span.of(Texts.ascii(requestId)))
                .fields(Span.of(sent.bytes()));
        String key = opened.key();
        if (key != null) {
            writer.span(Request.KEY_FIELD_NUMBER, Span.of(Texts.ascii(key)))
                    .span(Request.FINGERPRINT_FIELD_NUMBER, Requests.fingerprint(asked));
        }
        if (opened.target().route().write() && revocations.storeChecks()) {
            ShardClocks clocks = revocations.clocks();
            long now = opened.readAt();
            boolean revokes = opened.target().route() == Route.REVOKE;
            writer.begin(Request.WARRANT_FIELD_NUMBER)
                    .integer(Warrant.ISSUED_S_FIELD_NUMBER, opened.issuedAtS())
                    .integer(Warrant.OFFER_KEY_FIELD_NUMBER, sent.offerKey())
                    .integer(Warrant.OFFER_ISSUED_S_FIELD_NUMBER, sent.offerIssuedS())
                    .integer(Warrant.AHEAD_FIELD_NUMBER, clocks.isAhead(opened.issuedAtS(), now) ? 1 : 0)
                    .integer(
                            Warrant.CLOCK_MS_FIELD_NUMBER, revokes ? clocks.revokingMillis(opened.issuedAtS(), now) : 0)
                    .end();
        }
        return writer.finish();
    }
}
