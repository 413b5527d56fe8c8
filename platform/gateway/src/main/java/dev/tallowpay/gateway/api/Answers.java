package dev.tallowpay.gateway.api;

import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Response;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.auth.TokenVerifier.Undecided;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.json.JsonWriter;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Decline;
import io.netty.util.AsciiString;
import java.lang.System.Logger.Level;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns verdicts and bad requests into HTTP answers. This is the one place that chooses an {@code Outcome}. */
final class Answers {
    static final AsciiString JSON = AsciiString.cached("application/json");

    private static final System.Logger LOG = System.getLogger(Answers.class.getName());
    private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");
    private static final AsciiString APPLIED = AsciiString.cached("applied");
    private static final AsciiString NOT_APPLIED = AsciiString.cached("not_applied");
    private static final AsciiString REFUSED = AsciiString.cached("refused");
    private static final AsciiString UNKNOWN = AsciiString.cached("unknown");

    /** How long a credit takes to reach the other party when all is well. */
    private static final long SETTLEMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    static final String REVOKED = "the token has been revoked";

    private static final long NEW_VIEW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long OPERATOR_NANOS = 30_000_000_000L;

    private static final long UNREAD_HINT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final JsonWriter writer = new JsonWriter();

    // Written once, because these are the answers of a gateway that has no CPU to spare.
    private final Map<Problem, byte[]> refusedBodies = new EnumMap<>(Problem.class);
    private final Map<Problem, byte[]> unknownBodies = new EnumMap<>(Problem.class);

    private final byte[] limitedBody = problem(
                    Problem.UNFAIR,
                    "this caller is over the limit that the operator has set for it; this attempt did nothing",
                    _ -> {})
            .body();

    Outbound to(BadRequest bad, Effect effect) {
        if (bad.problem == Problem.UNAVAILABLE) {
            return hinted(refused(bad.problem, bad.detail, effect), NEW_VIEW_NANOS, null);
        }
        return faulted(bad.problem, bad.detail, effect, _ -> {});
    }

    /** In place of an answer that would show an account to a token which has expired or been revoked since the request came. */
    Outbound withheld(Problem ended, Effect effect) {
        String detail = "the token " + (ended == Problem.EXPIRED_TOKEN ? "expired" : "was revoked")
                + " while the request waited; send it again with a new one";
        return to(ended.because(detail), Effect.READ).with(Header.OUTCOME, effect.writes() ? UNKNOWN : null);
    }

    Outbound to(Verdict verdict, String caller, Effect effect) {
        return switch (verdict.reply()) {
            case Reply.Answer answer -> answered(answer, verdict, caller, effect);
            case Reply.Refused refused ->
                hinted(refused(problemOf(refused.cause()), effect), verdict.retryAfterNanos(), verdict.ticket());
            case Reply.Unknown unknown ->
                hinted(unknown(problemOf(unknown.cause()), effect), verdict.retryAfterNanos(), verdict.ticket());
        };
    }

    /** It depends on neither load nor other tiers, or a balancer would drop every gateway over a stall behind them. */
    Outbound readiness(boolean ready) {
        return ready
                ? new Outbound(
                        200, JSON, writer.begin().member("state", "ready").finish())
                : hinted(problem(Problem.UNAVAILABLE, "this gateway is stopping", _ -> {}), 0, null);
    }

    Outbound unfit() {
        return hinted(problem(Problem.UNAVAILABLE, "other gateways should have this one's callers", _ -> {}), 0, null);
    }

    /** For an attempt that is refused unread. */
    Outbound unbooked(Problem problem, Effect effect, RandomGenerator random) {
        return hinted(refused(problem, effect), random.nextLong(UNREAD_HINT_NANOS, 2 * UNREAD_HINT_NANOS), null);
    }

    /** For a caller who is over its limit. Its requests that are refused together are told different times. */
    Outbound limited(long waitNanos, Effect effect, RandomGenerator random) {
        Outbound answer = effect == Effect.WRITE_IN_DOUBT
                ? unknown(Problem.UNFAIR, effect)
                : new Outbound(Problem.UNFAIR.status, PROBLEM_JSON, limitedBody)
                        .with(Header.OUTCOME, effect.writes() ? REFUSED : null);
        return hinted(answer, waitNanos + random.nextLong(UNREAD_HINT_NANOS), null);
    }

    /** For an attempt whose token could not be checked. */
    Outbound to(Undecided token, Optional<Hint> booked, Effect effect, RandomGenerator random) {
        String detail = token.reason() + "; this attempt did nothing, so send it again after Retry-After";
        Hint hint = booked.orElseGet(
                () -> new Hint(token.waitNanos() + random.nextLong(UNREAD_HINT_NANOS, 2 * UNREAD_HINT_NANOS), null));
        return hinted(refused(problemOf(token.cause()), detail, effect), hint.retryAfterNanos(), hint.ticket());
    }

    private Outbound answered(Reply.Answer answer, Verdict verdict, String caller, Effect effect) {
        try {
            Outbound receipt = receiptIn(answer, effect);
            if (receipt != null) {
                return receipt;
            }
            Response response = answer.as(Response.parser());
            if (response.hasRejection()) {
                Rejection rejection = response.getRejection();
                return rejected(rejection, verdict, rejection.getKeyBound() ? Effect.WRITE_IN_DOUBT : effect);
            }
            if (response.hasAwaited()) {
                throw new IllegalArgumentException("the edge has not waited for the credit");
            }
            Outbound settled = response.hasDecline()
                    ? declined(response).with(Header.OUTCOME, NOT_APPLIED)
                    : new Outbound(Results.status(response), JSON, Results.write(writer, response, caller))
                            .with(Header.OUTCOME, effect.writes() ? APPLIED : null);
            return settled.with(Header.REPLAYED, response.getReplayed() ? "true" : null);
        } catch (RuntimeException e) {
            // Perhaps from a newer version. The write may well have been applied.
            LOG.log(Level.ERROR, "could not understand an answer from the pricing tier", e);
            return hinted(unknown(Problem.UNAVAILABLE, effect), SETTLEMENT_NANOS, null);
        }
    }

    /** Null if it is another answer. Every writer puts the fields of a {@link Response} in the order of their numbers. */
    private @Nullable Outbound receiptIn(Reply.Answer answer, Effect effect) {
        boolean replayed = false;
        Span requestId = Span.EMPTY;
        for (var field = new FieldReader(Span.of(answer.body())); field.next(); ) {
            switch (field.number()) {
                case Response.REPLAYED_FIELD_NUMBER -> replayed = field.integer() != 0;
                case Response.REQUEST_ID_FIELD_NUMBER -> requestId = field.span();
                case Response.RECEIPT_FIELD_NUMBER -> {
                    return new Outbound(201, JSON, Results.receipt(writer, field.span(), requestId))
                            .with(Header.OUTCOME, effect.writes() ? APPLIED : null)
                            .with(Header.REPLAYED, replayed ? "true" : null);
                }
                default -> {}
            }
        }
        return null;
    }

    private Outbound declined(Response response) {
        Decline decline = response.getDecline();
        Problem problem = switch (decline.getReason()) {
            case INSUFFICIENT_FUNDS -> Problem.INSUFFICIENT_FUNDS;
            case TOTAL_DIFFERS -> Problem.TOTAL_DIFFERS;
            case REFUND_EXCEEDS_PAYMENT -> Problem.REFUND_EXCEEDS_PAYMENT;
            case CART_FULL -> Problem.CART_FULL;
            case ISSUE_LIMIT_REACHED -> Problem.ISSUE_LIMIT_REACHED;
            case OUT_OF_STOCK -> Problem.OUT_OF_STOCK;
            case STOCK_OUT_OF_RANGE -> Problem.STOCK_OUT_OF_RANGE;
            case PRODUCT_UNLIMITED -> Problem.PRODUCT_UNLIMITED;
            case HOLD_ENDED -> Problem.HOLD_ENDED;
            case CAPTURE_EXCEEDS_HOLD -> Problem.CAPTURE_EXCEEDS_HOLD;
            case OFFER_EXPIRED -> Problem.OFFER_EXPIRED;
            case KEY_CLOSED -> Problem.KEY_CLOSED;
            case REASON_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalArgumentException("unknown decline");
        };
        boolean differs = problem == Problem.TOTAL_DIFFERS;
        String detail = (differs ? "the total was " + decline.getTotal() + "; " : "")
                + "nothing was done, and trying again takes a new key";
        return problem(problem, detail, json -> {
            if (differs) {
                json.member("total", decline.getTotal());
            }
            if (problem == Problem.OUT_OF_STOCK) {
                json.member("sku", decline.getSku());
            }
            Results.requestId(json, response.getRequestId());
        });
    }

    private Outbound rejected(Rejection rejection, Verdict verdict, Effect effect) {
        return switch (rejection.getReason()) {
            case KEY_REUSED ->
                to(Problem.KEY_REUSED.because("this key belongs to a request that asked for something else"), effect);
            case UNKNOWN_PRODUCT ->
                faulted(
                        Problem.UNKNOWN_PRODUCT,
                        "the merchant has set no price for the sku " + rejection.getSubject(),
                        effect,
                        json -> json.member("sku", rejection.getSubject()));
            case TOTAL_TOO_LARGE ->
                to(Problem.TOTAL_TOO_LARGE.because("a total may be " + Limits.MAX_AMOUNT + " at most"), effect);
            case UNKNOWN_ORDER -> to(Problem.UNKNOWN_ORDER.because("this caller has no order with that id"), effect);
            case UNKNOWN_CURSOR ->
                faulted(
                        Problem.INVALID_FIELD,
                        rejection.getSubject().isEmpty()
                                ? "after lies beyond the end of this caller's history, or its event was lost; read again from the start"
                                : "an event before this cursor was lost; go on from an earlier cursor, or with a since before the loss",
                        effect,
                        json -> json.member("lost", true));
            case FEED_PART_TOO_WIDE ->
                to(
                        Problem.PART_TOO_WIDE.because(
                                "this part lies on too many shards; go on from this cursor in more parts"),
                        effect);
            case ORDER_NOT_SETTLED ->
                hinted(
                        refused(Problem.ORDER_NOT_SETTLED, effect),
                        Math.max(SETTLEMENT_NANOS, verdict.retryAfterNanos()),
                        verdict.ticket());
            case TOKEN_KEY_RETIRED -> to(Problem.INVALID_TOKEN.because("the token's key has been retired"), effect);
            case TOKEN_REVOKED -> to(Problem.INVALID_TOKEN.because(REVOKED), effect);
            case OFFER_REQUIRED -> to(Problem.OFFER_REQUIRED.because(OfferedCheckouts.NEEDS_OFFER), effect);
            case INVALID_OFFER -> to(Problem.INVALID_OFFER.because(OfferedCheckouts.NOT_GENUINE), effect);
            case ISSUERS_OUTDATED -> hinted(refused(Problem.UNAVAILABLE, effect), NEW_VIEW_NANOS, null);
            case HISTORY_LOST -> hinted(refused(Problem.HISTORY_LOST, effect), OPERATOR_NANOS, null);
            case PRICES_UNAVAILABLE, ARCHIVE_UNAVAILABLE ->
                hinted(refused(Problem.UNAVAILABLE, effect), verdict.retryAfterNanos(), verdict.ticket());
            case OFFER_UNVOUCHED, REASON_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalArgumentException("unknown rejection");
        };
    }

    /** A 4xx for a request that did nothing. It has no hint, since the same request would fare no better. */
    private Outbound faulted(Problem problem, String detail, Effect effect, Consumer<JsonWriter> more) {
        Outbound answer = effect == Effect.WRITE_IN_DOUBT && problem.dependsOnTheMoment()
                ? problem(problem, detail + "; the key may be in use all the same, so send it again or close it", more)
                        .with(Header.OUTCOME, UNKNOWN)
                : problem(problem, detail, more).with(Header.OUTCOME, effect.writes() ? REFUSED : null);
        return answer.with(Header.WWW_AUTHENTICATE, problem.status == 401 ? "Bearer" : null)
                .with(Header.ACCEPT_ENCODING, problem == Problem.ENCODED_BODY ? "identity" : null);
    }

    private static Problem problemOf(Cause cause) {
        return switch (cause) {
            case EXPIRED -> Problem.EXPIRED;
            case OVERLOADED -> Problem.OVERLOADED;
            case UNFAIR -> Problem.UNFAIR;
            case STALLED -> Problem.STALLED;
            case UNAVAILABLE, KEY_RETIRED -> Problem.UNAVAILABLE;
            case RETRY_BUDGET -> Problem.RETRY_BUDGET;
        };
    }

    private Outbound refused(Problem problem, Effect effect) {
        if (effect == Effect.WRITE_IN_DOUBT) {
            return unknown(problem, effect);
        }
        return fixed(refusedBodies, problem, "this attempt did nothing; send the same request after Retry-After")
                .with(Header.OUTCOME, effect.writes() ? REFUSED : null);
    }

    private Outbound refused(Problem problem, String detail, Effect effect) {
        return effect == Effect.WRITE_IN_DOUBT
                ? unknown(problem, effect)
                : problem(problem, detail, _ -> {}).with(Header.OUTCOME, effect.writes() ? REFUSED : null);
    }

    private Outbound unknown(Problem problem, Effect effect) {
        if (!effect.writes()) {
            // Its call was lost in flight, which is a timeout and no refusal.
            return refused(Problem.EXPIRED, effect);
        }
        // A 429 promises that nothing was done.
        Problem vague = problem.status == 429 ? Problem.OVERLOADED : problem;
        return fixed(unknownBodies, vague, "this attempt may take effect; send it again with the same key, or close it")
                .with(Header.OUTCOME, UNKNOWN);
    }

    private Outbound fixed(Map<Problem, byte[]> bodies, Problem problem, String detail) {
        byte[] body = bodies.get(problem);
        if (body == null) {
            body = problem(problem, detail, _ -> {}).body();
            bodies.put(problem, body);
        }
        return new Outbound(problem.status, PROBLEM_JSON, body);
    }

    /** Both hints round up, since a caller who comes early is refused again. */
    private static Outbound hinted(Outbound answer, long retryAfterNanos, @Nullable String ticket) {
        long millis = Math.max(1, Math.ceilDiv(retryAfterNanos, 1_000_000));
        return answer.with(Header.RETRY_AFTER, Long.toString(Math.ceilDiv(millis, 1_000)))
                .with(Header.RETRY_AFTER_MS, Long.toString(millis))
                .with(Header.RETRY_TICKET, ticket);
    }

    private Outbound problem(Problem problem, String detail, Consumer<JsonWriter> more) {
        writer.begin()
                .member("type", "urn:tallowpay:problem:" + problem.code)
                .member("title", problem.title)
                .member("status", problem.status)
                .member("code", problem.code)
                .member("detail", detail);
        more.accept(writer);
        return new Outbound(problem.status, PROBLEM_JSON, writer.finish());
    }
}
