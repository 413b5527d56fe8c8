package dev.tallowpay.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.gateway.api.Stages.Stage;
import dev.tallowpay.gateway.auth.OfferSeals;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.callers.Quotas;
import dev.tallowpay.gateway.callers.Traffic;
import dev.tallowpay.gateway.health.FleetView;
import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.http.RequestHandler;
import dev.tallowpay.gateway.oidc.ProviderTokens;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.store.api.Placement;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes every request, and hands those that are attempts to a {@link Reading}. Each loop that serves sockets has its own. */
public final class Api implements RequestHandler {
    /** The longest that a caller can ask us to work on one attempt. */
    public static final Duration MAX_BUDGET = Duration.ofSeconds(30);

    private static final byte[] OPEN_API = readOpenApi();

    private final Parts parts;
    private final Unread unread;
    private final Supplier<FleetView> fleet;
    private final AtomicBoolean shed = new AtomicBoolean();
    private boolean draining;

    /** With only the cluster's own tokens, and no CORS. */
    public Api(TokenKeys keys, Supplier<Placement> placement, EdgeLink edge, Clock clock, ApiMetrics metrics) {
        this(
                keys,
                () -> null,
                Cors.OFF,
                new Features(),
                new RevocationCopy(),
                new Quotas(),
                new Traffic(),
                () -> FleetView.ALONE,
                placement,
                edge,
                new Stages(null),
                clock,
                metrics);
    }

    public Api(
            TokenKeys keys,
            Supplier<@Nullable ProviderTokens> providers,
            Cors cors,
            Features features,
            RevocationCopy revocations,
            Quotas quotas,
            Traffic traffic,
            Supplier<FleetView> fleet,
            Supplier<Placement> placement,
            EdgeLink edge,
            Stages stages,
            Clock clock,
            ApiMetrics metrics) {
        RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
        OfferSeals seals = new OfferSeals(keys);
        Answers answers = new Answers();
        this.parts = new Parts(
                edge,
                stages,
                clock,
                random,
                new Authenticator(keys, providers, clock),
                cors,
                features,
                revocations,
                quotas,
                traffic.newSampler(random),
                new AttemptReader(
                        keys,
                        features,
                        revocations,
                        new OfferedCheckouts(seals, features, revocations),
                        placement,
                        random),
                answers,
                new OfferMaker(seals, answers, revocations.clocks(), clock, random),
                new Crowds(clock, random.nextLong()),
                Stream.of(Flow.values()).map(_ -> new Excess(clock)).toList(),
                metrics.newTally());
        this.unread = new Unread(parts);
        this.fleet = fleet;
    }

    @Override
    public FleetView fleet() {
        return fleet.get();
    }

    @Override
    public void hurry() {
        parts.stages().finish();
    }

    @Override
    public boolean hasShed() {
        return shed.getAndSet(false);
    }

    @Override
    public void beginDraining() {
        draining = true;
    }

    @Override
    public void linkAlive(long at) {
        parts.edge().tell(there -> there.linkAlive(at));
    }

    @Override
    public void promiseRoom(long source, Consumer<Boolean> answer) {
        parts.edge().promiseRoom(source, answer);
    }

    @Override
    public void cancel(Cancellation cancellation) {
        parts.edge().tell(_ -> cancellation.cancel());
    }

    @Override
    public void endInput(Cancellation cancellation) {
        parts.edge().tell(_ -> cancellation.endInput());
    }

    @Override
    public boolean spares(Inbound request) {
        return unread.spares(request);
    }

    @Override
    public void abandoned(Inbound request) {
        Target target = Target.match(request);
        if (target != null && request.header(Header.ATTEMPT) != null && request.header(Header.RETRY_TICKET) == null) {
            long arrivedAt = request.readyAt();
            parts.edge().tell(there -> there.abandoned(target.route().flow, arrivedAt));
        }
    }

    @Override
    public boolean refusesAsExpired(Inbound request) {
        try {
            Deadline deadline = Unread.deadlineOf(request);
            return deadline.expiredAt(parts.clock().nanos())
                    && parts.edge().triage().dismisses(request.readyAt(), deadline);
        } catch (BadRequest _) {
            return false;
        }
    }

    @Override
    public boolean abandons(long waitingSince, boolean wasCutOff) {
        return parts.edge().triage().abandons(waitingSince, wasCutOff);
    }

    @Override
    public void handle(Inbound request, Consumer<Outbound> respond) {
        parts.stages().makeRoom(request.body().length);
        Target target = Target.match(request);
        Exchange exchange = new Exchange(parts, request, target == null ? null : target.route(), respond);
        boolean read = request.methodIs("GET") || request.methodIs("HEAD");
        try {
            exchange.requestId = AttemptHeaders.requestId(request, parts.random());
            Envelope.checkReceived(request);
            if (exchange.origin != null && request.methodIs("OPTIONS")) {
                exchange.preflight();
                return;
            }
            if (target == null) {
                throw Problem.NO_SUCH_PATH.because("/openapi.json lists the paths");
            }
            Route route = target.route();
            if (!route.takes(request)) {
                BadRequest wrong = Problem.WRONG_METHOD.because(route.template + " takes " + route.allowed());
                exchange.end(parts.answers()
                        .to(wrong, exchange.effect.meantAs(!read))
                        .with(Header.ALLOW, route.allowed()));
                return;
            }
            // A query that was ignored would give an answer to another question.
            var _ = target.parameters();
            if (route == Route.OPENAPI) {
                exchange.end(new Outbound(200, Answers.JSON, OPEN_API));
            } else if (route == Route.READY) {
                exchange.end(parts.answers().readiness(!draining));
            } else if (route == Route.FIT) {
                exchange.end(
                        fleet().fit() && !parts.revocations().isDeaf()
                                ? parts.answers().readiness(!draining)
                                : parts.answers().unfit());
            } else {
                attempt(request, target, exchange);
            }
        } catch (BadRequest bad) {
            // What may have been meant as a write is told that it was refused.
            boolean prices = exchange.route == Route.QUOTE || exchange.route == Route.MAKE_OFFER;
            exchange.end(parts.answers().to(bad, exchange.effect.meantAs(!read && !prices)));
        }
    }

    /** Reads no more of the request than the edge needs to refuse it. */
    private void attempt(Inbound request, Target target, Exchange exchange) throws BadRequest {
        Route route = target.route();
        Deadline deadline = Unread.deadlineOf(request);
        int number = AttemptHeaders.attemptNumber(request);
        Crowds.Crowd crowd = parts.crowds().count(request, route.flow);
        Outbound refusal = unread.refusal(request, route, number, deadline, crowd);
        exchange.stale = parts.clock().nanos() - request.readyAt() > Unread.STALE_NANOS;
        if ((refusal != null || exchange.stale) && parts.crowds().swamp()) {
            shed.setRelease(true);
        }
        if (refusal != null) {
            exchange.end(refusal);
            return;
        }
        exchange.crowd = crowd;
        new Reading(parts, request, target, deadline, number, exchange).goTo(Stage.TOKEN);
    }

    private static byte[] readOpenApi() {
        try (InputStream document = requireNonNull(Api.class.getResourceAsStream("openapi.json"))) {
            return document.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
