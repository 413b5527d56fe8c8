package dev.tallowpay.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Party;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Head;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.api.Stages.Stage;
import dev.tallowpay.gateway.auth.OfferSeals;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Delayed;
import dev.tallowpay.gateway.auth.TokenVerifier.Expired;
import dev.tallowpay.gateway.auth.TokenVerifier.Invalid;
import dev.tallowpay.gateway.auth.TokenVerifier.Undecided;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.gateway.callers.Quotas;
import dev.tallowpay.gateway.callers.Sampler;
import dev.tallowpay.gateway.callers.Traffic;
import dev.tallowpay.gateway.health.FleetView;
import dev.tallowpay.gateway.http.Cancellation;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.gateway.http.RequestHandler;
import dev.tallowpay.gateway.oidc.ProviderTokens;
import dev.tallowpay.overload.Began;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.StaleWorkFilter;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.Placement;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The path of every request: route it, read it as an attempt, submit that to the edge, and word the verdict. Each loop that serves sockets has its own. */
public final class Api implements RequestHandler {
    /** The longest that a caller can ask us to work on one attempt. */
    public static final Duration MAX_BUDGET = Duration.ofSeconds(30);

    private static final long STALE_NANOS = StaleWorkFilter.LONGEST_WAIT.toNanos();
    private static final String UNHEARD =
            "this gateway has just started, and has yet to hear whether the token is revoked";
    private static final byte[] OPEN_API = readOpenApi();

    private final EdgeLink edge;
    private final Stages stages;
    private final Clock clock;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final Authenticator tokens;
    private final Cors cors;
    private final Features features;
    private final RevocationCopy revocations;
    private final Quotas quotas;
    private final Sampler sampler;
    private final Supplier<FleetView> fleet;
    private final AttemptReader attempts;
    private final Answers answers = new Answers();
    private final OfferMaker offers;
    private final Crowds crowds;
    private final ApiMetrics.Tally metrics;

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
        this.tokens = new Authenticator(keys, providers, clock);
        this.cors = cors;
        this.features = features;
        this.revocations = revocations;
        this.quotas = quotas;
        this.sampler = traffic.newSampler(random);
        this.fleet = fleet;
        this.edge = edge;
        this.stages = stages;
        this.clock = clock;
        OfferSeals seals = new OfferSeals(keys);
        this.attempts = new AttemptReader(keys, features, new OfferedCheckouts(seals, features), placement, random);
        this.offers = new OfferMaker(seals, answers, random);
        this.crowds = new Crowds(clock, random.nextLong());
        this.metrics = metrics.newTally();
    }

    @Override
    public FleetView fleet() {
        return fleet.get();
    }

    @Override
    public void hurry() {
        stages.finish();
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
        edge.tell(there -> there.linkAlive(at));
    }

    @Override
    public void promiseRoom(long source, Consumer<Boolean> answer) {
        edge.promiseRoom(source, answer);
    }

    @Override
    public void cancel(Cancellation cancellation) {
        edge.tell(_ -> cancellation.cancel());
    }

    @Override
    public void endInput(Cancellation cancellation) {
        edge.tell(_ -> cancellation.endInput());
    }

    @Override
    public boolean spares(Inbound request) {
        try {
            Deadline deadline = deadlineOf(request);
            return edge.triage().spares(deadline) || request.outlastsItsBacklog(deadline, clock.nanos());
        } catch (BadRequest _) {
            return false;
        }
    }

    @Override
    public void abandoned(Inbound request) {
        Target target = Target.match(request);
        if (target != null && request.header(Header.ATTEMPT) != null && request.header(Header.RETRY_TICKET) == null) {
            long arrivedAt = request.readyAt();
            edge.tell(there -> there.abandoned(target.route().flow, arrivedAt));
        }
    }

    @Override
    public boolean refusesAsExpired(Inbound request) {
        try {
            Deadline deadline = deadlineOf(request);
            return deadline.expiredAt(clock.nanos()) && edge.triage().dismisses(request.readyAt(), deadline);
        } catch (BadRequest _) {
            return false;
        }
    }

    @Override
    public boolean abandons(long waitingSince, boolean wasCutOff) {
        return edge.triage().abandons(waitingSince, wasCutOff);
    }

    @Override
    public void handle(Inbound request, Consumer<Outbound> respond) {
        stages.makeRoom();
        Target target = Target.match(request);
        Exchange exchange = new Exchange(request, target == null ? null : target.route(), respond);
        boolean read = request.methodIs("GET") || request.methodIs("HEAD");
        try {
            exchange.requestId = AttemptHeaders.requestId(request, random);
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
                exchange.end(answers.to(wrong, exchange.effect.meantAs(!read)).with(Header.ALLOW, route.allowed()));
                return;
            }
            // A query that was ignored would give an answer to another question.
            var _ = target.parameters();
            if (route == Route.OPENAPI) {
                exchange.end(new Outbound(200, Answers.JSON, OPEN_API));
            } else if (route == Route.READY) {
                exchange.end(answers.readiness(!draining));
            } else if (route == Route.FIT) {
                exchange.end(fleet().fit() ? answers.readiness(!draining) : answers.unfit());
            } else {
                attempt(request, target, exchange);
            }
        } catch (BadRequest bad) {
            // What may have been meant as a write is told that it was refused.
            boolean prices = exchange.route == Route.QUOTE || exchange.route == Route.MAKE_OFFER;
            exchange.end(answers.to(bad, exchange.effect.meantAs(!read && !prices)));
        }
    }

    /** Reads no more of the request than the edge needs to refuse it. */
    private void attempt(Inbound request, Target target, Exchange exchange) throws BadRequest {
        Route route = target.route();
        Deadline deadline = deadlineOf(request);
        int number = AttemptHeaders.attemptNumber(request);
        Crowds.Crowd crowd = crowds.count(request, route.flow);
        // The edge must see and remember a caller who does not mark its retries.
        Outbound unread = number > 0 ? refusalUnread(request, route, deadline, crowd) : null;
        exchange.stale = clock.nanos() - request.readyAt() > STALE_NANOS;
        if ((unread != null || exchange.stale) && crowds.swamp()) {
            shed.setRelease(true);
        }
        if (unread != null) {
            exchange.end(unread);
            return;
        }
        exchange.crowd = crowd;
        new Reading(request, target, deadline, number, exchange).goTo(Stage.TOKEN);
    }

    /** Null if it is no attempt, or the edge has refused it by its head. */
    private @Nullable Attempt read(AttemptReader.Opened opened, Exchange exchange) throws BadRequest {
        Route route = opened.target().route();
        exchange.caller = route.flow == Flow.ACCOUNT ? opened.subject() : "";
        exchange.tellsClock = Began.needsClock(opened.head());
        exchange.draft = opened.draft();
        if (exchange.draft != null) {
            features.require(Features.MARKETPLACE, "offers");
        }
        if (route == Route.READ_FEED) {
            readFeed(opened, exchange);
            return null;
        }
        if (route == Route.READ_ORDER && Party.of(opened.subject()) == Party.OPERATOR) {
            features.require(Features.MARKETPLACE, "an operator's read of an order");
        }
        return edge.turnAway(opened.head(), exchange)
                ? null
                : attempts.read(opened, requireNonNull(exchange.requestId));
    }

    private void submit(AttemptReader.Opened opened, Attempt attempt, Exchange exchange) throws BadRequest {
        Route route = opened.target().route();
        Inbound request = opened.inbound();
        String padded = route.keyed ? AttemptHeaders.paddedKey(request) : null;
        Duration wait = route.waits() ? Paging.longestWait(opened.target()) : Duration.ZERO;
        if (wait.isPositive()) {
            Deadline until = LongPolls.end(request, wait, opened.head().deadline(), exchange.tokenEnds());
            edge.submit(attempt, first -> exchange.awaitEvents(attempt, first, until));
        } else if (padded == null) {
            edge.submit(attempt, exchange);
        } else {
            PaddedKey.submit(edge, attempt, padded, exchange);
        }
    }

    private void readFeed(AttemptReader.Opened opened, Exchange exchange) throws BadRequest {
        Attempt attempt = attempts.read(opened, requireNonNull(exchange.requestId));
        Duration wait = Paging.longestWait(opened.target());
        features.require(Features.MARKETPLACE, "the feed");
        Deadline until = LongPolls.end(opened.inbound(), wait, opened.head().deadline(), exchange.tokenEnds());
        RevocationCopy.Watch watch = exchange.watchToken(attempt);
        edge.readFeed(attempt, until, verdict -> {
            watch.end();
            exchange.endUntimed(exchange.word(verdict));
        });
    }

    /** Null if the request is to be read. */
    private @Nullable Outbound refusalUnread(
            Inbound request, Route route, Deadline deadline, Crowds.@Nullable Crowd crowd) {
        long waited = clock.nanos() - request.readyAt();
        if (crowd != null && request.header(Header.RETRY_TICKET) == null && crowd.throttles(waited)) {
            edge.dismissed(route.flow, request.readyAt(), Cause.UNFAIR);
            return answers.unbooked(Problem.UNFAIR, Effect.of(request, route), random);
        }
        // Booking it costs two microseconds more. Left unread, its device would have to ask for room.
        if (request.alone() && !deadline.expiredAt(clock.nanos())) {
            return null;
        }
        boolean bystander = crowd == null && crowds.outnumber(route.flow, waited);
        if (bystander || !edge.triage().dismisses(request.readyAt(), deadline) || spares(request)) {
            return null;
        }
        edge.dismissed(route.flow, request.readyAt(), crowd != null && crowds.prevail() ? Cause.UNFAIR : Cause.EXPIRED);
        // Callers come back after `unread`, which a lasting overload has no room for.
        boolean full = waited <= STALE_NANOS && crowds.overflows(route.flow);
        Outbound unread =
                answers.unbooked(full ? Problem.OVERLOADED : Problem.UNREAD, Effect.of(request, route), random);
        // Headers do not tell a crowd from its bystanders.
        return crowds.prevail() ? unread : unread.with(other -> dismissLike(request, route, other));
    }

    /** Most of a backlog ends here, so it is all that a gateway which has fallen behind does for a request. */
    private @Nullable String dismissLike(Inbound first, Route route, Inbound other) {
        try {
            Envelope.checkReceived(other);
            boolean alike = other.arrivedAt() == first.arrivedAt()
                    && other.methodIs(route.method)
                    && other.target().equals(first.target())
                    && Objects.equals(cors.listedOrigin(other), cors.listedOrigin(first))
                    && Effect.of(other, route) == Effect.of(first, route)
                    && AttemptHeaders.attemptNumber(other) > 0
                    && !spares(other);
            if (!alike) {
                return null;
            }
            String requestId = AttemptHeaders.requestId(other, random);
            crowds.countFlow(route.flow);
            edge.dismissed(route.flow, other.readyAt(), Cause.EXPIRED);
            metrics.count(route, Problem.UNREAD.status);
            return requestId;
        } catch (BadRequest _) {
            return null;
        }
    }

    private static Deadline deadlineOf(Inbound request) throws BadRequest {
        return new Deadline(request.arrivedAt() + AttemptHeaders.budgetNanos(request, LongPolls.waitedMillis(request)));
    }

    private static byte[] readOpenApi() {
        try (InputStream document = requireNonNull(Api.class.getResourceAsStream("openapi.json"))) {
            return document.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A request on its way from its token to the edge. The word on a provider's token may come in a later turn. */
    private final class Reading implements Consumer<Check>, Runnable {
        private final Inbound request;
        private final Target target;
        private final Deadline deadline;
        private final int number;
        private final Exchange exchange;
        private Stage stage = Stage.TOKEN;
        private @Nullable Check checked;
        private AttemptReader.@Nullable Opened opened;
        private @Nullable Attempt attempt;

        Reading(Inbound request, Target target, Deadline deadline, int number, Exchange exchange) {
            this.request = request;
            this.target = target;
            this.deadline = deadline;
            this.number = number;
            this.exchange = exchange;
        }

        void goTo(Stage next) {
            stage = next;
            stages.add(next, this);
        }

        @Override
        public void run() {
            try {
                switch (stage) {
                    case TOKEN -> checkToken();
                    case HEAD -> proceed(requireNonNull(checked));
                    case BODY -> readBody();
                    default -> submit(requireNonNull(opened), requireNonNull(attempt), exchange);
                }
            } catch (BadRequest bad) {
                exchange.end(answers.to(bad, exchange.effect));
            } catch (RuntimeException bug) {
                request.dropConnectionFor(bug);
            }
        }

        private void checkToken() throws BadRequest {
            Check token = tokens.check(request, deadline, this);
            if (token != null) {
                checked = token;
                goTo(Stage.HEAD);
            }
        }

        private void readBody() throws BadRequest {
            attempt = read(requireNonNull(opened), exchange);
            if (attempt != null) {
                goTo(Stage.ADMISSION);
            }
        }

        @Override
        public void accept(Check token) {
            // A turn at the checker is no pause of this gateway, unlike a fetch or the wait before the request was
            // read.
            if (!(token instanceof Delayed)) {
                request.notReadyBefore(request.readyAt() + clock.nanos() - exchange.startedAt);
            }
            checked = token;
            goTo(Stage.HEAD);
        }

        private void proceed(Check token) throws BadRequest {
            switch (token) {
                case Valid valid
                when revocations.isRevoked(valid.subject(), valid.issuedAtS()) ->
                    throw Problem.INVALID_TOKEN.because("the token has been revoked");
                case Valid valid
                when !revocations.knows(valid.subject()) ->
                    proceed(new Undecided(Cause.UNAVAILABLE, UNHEARD, 0, valid.subject()));
                case Valid valid -> {
                    exchange.token = valid;
                    long now = clock.nanos();
                    opened = attempts.open(request, target, valid, deadline, number, now);
                    exchange.sample =
                            sampler.offer(valid.subject(), opened.head().shard(), now);
                    long overLimit = quotas.take(valid.subject(), now);
                    if (overLimit > 0) {
                        exchange.end(answers.limited(overLimit, exchange.effect, random));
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
                    edge.unchecked(
                            headAsClaimed(undecided.claimed()),
                            undecided.waitNanos(),
                            hint -> exchange.end(answers.to(undecided, hint, exchange.effect, random)));
            }
        }

        /** What else is wrong with a request is told only to a caller who is known. */
        private @Nullable Head headAsClaimed(@Nullable String subject) {
            try {
                return subject == null
                        ? null
                        : attempts.open(
                                        request,
                                        target,
                                        new Valid(subject, CallContext.NO_TOKEN_KEY, 0),
                                        deadline,
                                        number,
                                        clock.nanos())
                                .head();
            } catch (BadRequest _) {
                return null;
            }
        }
    }

    /** What every answer needs from its request. */
    private final class Exchange implements Consumer<Verdict>, Runnable {
        final @Nullable Route route;
        final Effect effect;
        final @Nullable AsciiString origin;
        final Consumer<Outbound> respond;
        final long startedAt = clock.nanos();

        @Nullable
        String requestId;

        /** Kept only if the answer names it. */
        String caller = "";

        OfferBodies.@Nullable Draft draft;
        Crowds.@Nullable Crowd crowd;
        Sampler.@Nullable Sample sample;

        @Nullable
        Valid token;

        boolean stale;
        boolean tellsClock;
        private @Nullable Verdict heard;
        private @Nullable Outbound worded;

        Exchange(Inbound request, @Nullable Route route, Consumer<Outbound> respond) {
            this.effect = Effect.of(request, route);
            this.origin = cors.listedOrigin(request);
            this.route = route;
            this.respond = respond;
        }

        @Override
        public void accept(Verdict verdict) {
            heard = verdict;
            stages.add(Stage.WORDING, this);
        }

        @Override
        public void run() {
            if (worded == null) {
                take(requireNonNull(heard));
            } else {
                end(worded);
            }
        }

        private void take(Verdict verdict) {
            edge.triage().heard(verdict);
            if (!stale) {
                crowds.ended(requireNonNull(route).flow, crowd, verdict);
            }
            worded = word(verdict);
            stages.add(Stage.ANSWER, this);
        }

        /** A write that came in time is told its own result, however late. Only a removal's has more than that. */
        private Outbound word(Verdict verdict) {
            boolean showsAccount = !effect.writes() || route == Route.REMOVE_FROM_CART;
            Problem ended = showsAccount && verdict.reply() instanceof Reply.Answer ? endOfToken() : null;
            if (ended != null) {
                return answers.withheld(ended, effect);
            }
            return draft == null ? answers.to(verdict, caller, effect) : offers.answer(draft, verdict);
        }

        /** Null if it is still good. */
        private @Nullable Problem endOfToken() {
            Valid valid = requireNonNull(token);
            if (revocations.isRevoked(valid.subject(), valid.issuedAtS())) {
                return Problem.INVALID_TOKEN;
            }
            return tokenLifeMillis() <= 0 ? Problem.EXPIRED_TOKEN : null;
        }

        /** Or the end of the longest wait, if that is sooner. */
        Deadline tokenEnds() {
            long millis = Math.min(tokenLifeMillis(), MAX_BUDGET.toMillis());
            return new Deadline(clock.nanos() + TimeUnit.MILLISECONDS.toNanos(millis));
        }

        private long tokenLifeMillis() {
            return requireNonNull(token).expiresAtMillis() - System.currentTimeMillis();
        }

        /** A revocation ends the wait as if the caller had given it up, and {@link #word} then refuses. */
        RevocationCopy.Watch watchToken(Attempt attempt) {
            Valid valid = requireNonNull(token);
            return revocations.watch(valid.subject(), valid.issuedAtS(), attempt.cancellation()::endInput);
        }

        /** The wait is no latency, so the request is timed up to its first page. */
        void awaitEvents(Attempt attempt, Verdict first, Deadline until) {
            long tookNanos = clock.nanos() - startedAt;
            edge.triage().heard(first);
            if (sample != null) {
                sample.answered(first.reply() instanceof Reply.Answer ? 200 : 503, tookNanos);
            }
            RevocationCopy.Watch watch = watchToken(attempt);
            edge.awaitEvents(attempt, first, until, last -> {
                watch.end();
                Outbound answer = word(last);
                metrics.answered(route, answer.status(), tookNanos);
                send(answer);
            });
        }

        void end(Outbound answer) {
            long tookNanos = clock.nanos() - startedAt;
            metrics.answered(route, answer.status(), tookNanos);
            if (sample != null) {
                sample.answered(answer.status(), tookNanos);
            }
            send(answer);
        }

        /** For the feed, whose waits are no latency. */
        void endUntimed(Outbound answer) {
            metrics.count(route, answer.status());
            if (sample != null) {
                sample.answered(answer.status(), 0);
            }
            send(answer);
        }

        /** It is no attempt, so it does not count for its route. */
        void preflight() {
            Outbound answer = Cors.preflight();
            metrics.count(null, answer.status());
            send(answer);
        }

        private void send(Outbound answer) {
            cors.share(answer, origin);
            if (tellsClock) {
                answer.with(Header.NOW_MS, Long.toString(System.currentTimeMillis()));
            }
            respond.accept(answer.with(
                    Header.REQUEST_ID, requestId != null ? requestId : AttemptHeaders.newRequestId(random)));
        }
    }
}
