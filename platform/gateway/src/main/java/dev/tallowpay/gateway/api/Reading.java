package dev.tallowpay.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.api.Stages.Stage;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Delayed;
import dev.tallowpay.gateway.auth.TokenVerifier.Expired;
import dev.tallowpay.gateway.auth.TokenVerifier.Invalid;
import dev.tallowpay.gateway.auth.TokenVerifier.Undecided;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.overload.Began;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.store.api.RevocationLists;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request on its way from its token to the edge. The word on a provider's token may come in a later turn. */
final class Reading implements Consumer<Check>, Runnable {
    private static final String UNHEARD =
            "this gateway has just started, and has yet to hear whether the token is revoked";

    private final Parts parts;
    private final Inbound request;
    private final Target target;
    private final Deadline deadline;
    private final int number;
    private final Exchange exchange;
    private Stage stage = Stage.TOKEN;
    private @Nullable Check checked;
    private AttemptReader.@Nullable Opened opened;
    private @Nullable Attempt attempt;

    Reading(Parts parts, Inbound request, Target target, Deadline deadline, int number, Exchange exchange) {
        this.parts = parts;
        this.request = request;
        this.target = target;
        this.deadline = deadline;
        this.number = number;
        this.exchange = exchange;
    }

    void goTo(Stage next) {
        stage = next;
        parts.stages().add(next, this);
    }

    @Override
    public void run() {
        try {
            switch (stage) {
                case TOKEN -> checkToken();
                case HEAD -> proceed(requireNonNull(checked));
                case BODY -> readBody();
                default -> submit(requireNonNull(opened), requireNonNull(attempt));
            }
        } catch (BadRequest bad) {
            exchange.end(parts.answers().to(bad, exchange.effect));
        } catch (RuntimeException bug) {
            request.dropConnectionFor(bug);
        }
    }

    private void checkToken() throws BadRequest {
        Check token = parts.tokens().check(request, deadline, this);
        if (token != null) {
            checked = token;
            goTo(Stage.HEAD);
        }
    }

    private void readBody() throws BadRequest {
        attempt = read(requireNonNull(opened));
        if (attempt != null) {
            goTo(Stage.ADMISSION);
        }
    }

    @Override
    public void accept(Check token) {
        // A turn at the checker is no pause of this gateway, unlike a fetch or the wait before the request was
        // read.
        if (!(token instanceof Delayed)) {
            request.notReadyBefore(request.readyAt() + parts.clock().nanos() - exchange.startedAt);
        }
        checked = token;
        goTo(Stage.HEAD);
    }

    private void proceed(Check token) throws BadRequest {
        switch (token) {
            case Valid valid when isRevoked(valid) -> throw Problem.INVALID_TOKEN.because(Answers.REVOKED);
            case Valid valid
            when !parts.revocations().storeChecks() && !parts.revocations().knows(valid.subject()) ->
                proceed(new Undecided(Cause.UNAVAILABLE, UNHEARD, 0, valid.subject()));
            case Valid valid -> {
                exchange.token = valid;
                exchange.deadline = deadline;
                long now = parts.clock().nanos();
                opened = parts.attempts().open(request, target, valid, deadline, number, now);
                exchange.shard = opened.head().shard();
                exchange.sample =
                        parts.sampler().offer(valid.subject(), opened.head().shard(), now);
                long overLimit = parts.quotas().take(valid.subject(), now);
                if (overLimit > 0) {
                    exchange.end(parts.answers().limited(overLimit, exchange.effect, parts.random()));
                    return;
                }
                boolean beingShed = exchange.crowd != null && exchange.crowd.isBeingShed(now);
                opened = beingShed ? opened.leavingSlotsToOthers() : opened;
                goTo(Stage.BODY);
            }
            case Delayed delayed -> proceed(delayed.valid());
            case Expired _ -> throw Problem.EXPIRED_TOKEN.because("the token's exp is in the past");
            case Invalid invalid -> throw Problem.INVALID_TOKEN.because(invalid.reason());
            case Undecided undecided ->
                parts.edge()
                        .unchecked(
                                headAsClaimed(undecided.claimed()),
                                undecided.waitNanos(),
                                hint -> exchange.end(
                                        parts.answers().to(undecided, hint, exchange.effect, parts.random())));
        }
    }

    /** A token that is dated ahead is left to the store, if that can keep it revoked. */
    private boolean isRevoked(Valid token) {
        RevocationCopy copy = parts.revocations();
        boolean undated = !copy.storeChecks() && RevocationLists.isAhead(token.issuedAtS(), System.currentTimeMillis());
        return copy.isRevoked(token.subject(), undated ? 0 : token.issuedAtS());
    }

    /** Null if it is no attempt, or the edge has refused it by its head. */
    private @Nullable Attempt read(AttemptReader.Opened opened) throws BadRequest {
        Route route = target.route();
        exchange.caller = route.flow == Flow.ACCOUNT ? opened.subject() : "";
        exchange.tellsClock = Began.needsClock(opened.head());
        if (opened.draft() != null) {
            parts.features().require(Features.MARKETPLACE, "offers");
        }
        if (route == Route.READ_FEED) {
            readFeed(opened);
            return null;
        }
        if (route == Route.READ_ORDER && Party.of(opened.subject()) == Party.OPERATOR) {
            parts.features().require(Features.MARKETPLACE, "an operator's read of an order");
        }
        if (parts.edge().turnAway(opened.head(), exchange)) {
            return null;
        }
        parts.excessOf(route.flow).passed();
        return parts.attempts().read(opened, requireNonNull(exchange.requestId));
    }

    private void submit(AttemptReader.Opened opened, Attempt attempt) throws BadRequest {
        Route route = target.route();
        String padded = route.keyed ? AttemptHeaders.paddedKey(request) : null;
        Duration wait = route.waits() ? Paging.longestWait(opened.target()) : Duration.ZERO;
        OfferBodies.Draft draft = opened.draft();
        if (wait.isPositive()) {
            Deadline until = LongPolls.end(request, wait, opened.head().deadline(), exchange.tokenEnds());
            exchange.poll(attempt, until);
        } else if (draft != null) {
            WaitingOffer offer = new WaitingOffer(draft, attempt);
            exchange.offer = offer;
            parts.edge().submit(attempt.keeping(offer.heapBytes()), exchange);
        } else if (padded == null) {
            parts.edge().submit(attempt, exchange);
        } else {
            PaddedKey.submit(parts.edge(), attempt, padded, exchange);
        }
    }

    private void readFeed(AttemptReader.Opened opened) throws BadRequest {
        Attempt attempt = parts.attempts().read(opened, requireNonNull(exchange.requestId));
        Duration wait = Paging.longestWait(opened.target());
        parts.features().require(Features.MARKETPLACE, "the feed");
        Deadline until = LongPolls.end(opened.inbound(), wait, opened.head().deadline(), exchange.tokenEnds());
        exchange.readFeed(attempt, until);
    }

    /** What else is wrong with a request is told only to a caller who is known. */
    private @Nullable Head headAsClaimed(@Nullable String subject) {
        try {
            return subject == null
                    ? null
                    : parts.attempts()
                            .open(
                                    request,
                                    target,
                                    new Valid(subject, CallContext.NO_TOKEN_KEY, 0),
                                    deadline,
                                    number,
                                    parts.clock().nanos())
                            .head();
        } catch (BadRequest _) {
            return null;
        }
    }
}
