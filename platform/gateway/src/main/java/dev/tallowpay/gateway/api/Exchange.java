package dev.tallowpay.gateway.api;

import static java.util.Objects.requireNonNull;

import dev.tallowpay.domain.Response;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.gateway.admission.Attempt;
import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.gateway.api.Stages.Stage;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.gateway.callers.Sampler;
import dev.tallowpay.gateway.http.Header;
import dev.tallowpay.gateway.http.Inbound;
import dev.tallowpay.gateway.http.Outbound;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Flow;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import io.netty.util.AsciiString;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request on its way back: it keeps what its answer will need, words the verdict, and sends that. */
final class Exchange implements Consumer<Verdict>, Runnable {
    private static final String UNSAID = "the caller's shard cannot say just now whether the token is revoked";

    final @Nullable Route route;
    final Effect effect;
    final @Nullable AsciiString origin;
    final Consumer<Outbound> respond;
    final long startedAt;
    private final Parts parts;

    @Nullable
    String requestId;

    /** Kept only if the answer names it. */
    String caller = "";

    @Nullable
    WaitingOffer offer;

    Crowds.@Nullable Crowd crowd;
    Sampler.@Nullable Sample sample;

    @Nullable
    Valid token;

    @Nullable
    Deadline deadline;

    int shard;
    boolean stale;
    boolean tellsClock;
    private @Nullable Verdict heard;
    private @Nullable Outbound worded;

    Exchange(Parts parts, Inbound request, @Nullable Route route, Consumer<Outbound> respond) {
        this.parts = parts;
        this.startedAt = parts.clock().nanos();
        this.effect = Effect.of(request, route);
        this.origin = parts.cors().listedOrigin(request);
        this.route = route;
        this.respond = respond;
    }

    /** A long answer skips the stages, where no limit would count it. */
    @Override
    public void accept(Verdict verdict) {
        if (LongAnswers.bytesOf(verdict) > 0 || needsShardsWord(verdict)) {
            note(verdict);
            wordOnceVouched(verdict, requireNonNull(deadline), this::end);
            return;
        }
        heard = verdict;
        parts.stages().add(Stage.WORDING, this);
    }

    @Override
    public void run() {
        if (worded == null) {
            note(requireNonNull(heard));
            worded = word(heard);
            parts.stages().add(Stage.ANSWER, this);
        } else {
            end(worded);
        }
    }

    private void note(Verdict verdict) {
        parts.edge().triage().heard(verdict);
        if (!stale) {
            parts.crowds().ended(crowd, verdict);
            parts.excessOf(requireNonNull(route).flow).ended(shard, verdict);
        }
    }

    /** The store checks a write's token. A read's answer is given only if its token is known to have been good just now. */
    private boolean needsShardsWord(Verdict verdict) {
        if (effect.writes() || !(verdict.reply() instanceof Reply.Answer(byte[] body))) {
            return false;
        }
        Valid valid = requireNonNull(token);
        return !parts.revocations()
                        .vouchesFor(
                                valid.subject(),
                                valid.issuedAtS(),
                                RevocationCopy.FRESH,
                                parts.clock().nanos())
                && !new FieldReader(Span.of(body)).seek(Response.REJECTION_FIELD_NUMBER);
    }

    private void wordOnceVouched(Verdict verdict, Deadline by, Consumer<Outbound> then) {
        if (!needsShardsWord(verdict)) {
            then.accept(word(verdict));
            return;
        }
        boolean onlyPrices = requireNonNull(route).flow == Flow.QUOTE;
        int heldBytes = LongAnswers.bytesOf(verdict)
                + (offer == null ? 0 : offer.heapBytes() + offer.quote().length());
        parts.edge()
                .checkToken(
                        requireNonNull(token),
                        onlyPrices,
                        heldBytes,
                        by,
                        finding -> then.accept(
                                switch (finding) {
                                    case GOOD -> word(verdict);
                                    case REVOKED ->
                                        parts.answers().to(Problem.INVALID_TOKEN.because(Answers.REVOKED), effect);
                                    case UNSAID -> parts.answers().to(Problem.UNAVAILABLE.because(UNSAID), effect);
                                }));
    }

    /** A wait may have used up its own deadline. */
    private void wordAfterWait(Verdict verdict, Consumer<Outbound> then) {
        wordOnceVouched(verdict, Deadline.after(RevocationCopy.FRESH, parts.clock()), then);
    }

    /** A write that came in time is told its own result, however late. Only a removal's has more than that. */
    private Outbound word(Verdict verdict) {
        boolean showsAccount = !effect.writes() || route == Route.REMOVE_FROM_CART;
        Problem ended = showsAccount && verdict.reply() instanceof Reply.Answer ? endOfToken() : null;
        if (ended != null) {
            return parts.answers().withheld(ended, effect);
        }
        return offer == null
                ? parts.answers().to(verdict, caller, effect)
                : parts.offers().answer(offer.draft(), requireNonNull(token), verdict);
    }

    /** Null if it is still good. */
    private @Nullable Problem endOfToken() {
        Valid valid = requireNonNull(token);
        if (parts.revocations().isRevoked(valid.subject(), valid.issuedAtS())
                || valid.withdrawn().getAsBoolean()) {
            return Problem.INVALID_TOKEN;
        }
        return tokenLifeMillis() <= 0 ? Problem.EXPIRED_TOKEN : null;
    }

    /** Or the end of the longest wait, if that is sooner. */
    Deadline tokenEnds() {
        long millis = Math.min(tokenLifeMillis(), Api.MAX_BUDGET.toMillis());
        return new Deadline(parts.clock().nanos() + TimeUnit.MILLISECONDS.toNanos(millis));
    }

    private long tokenLifeMillis() {
        return requireNonNull(token).expiresAtMillis() - System.currentTimeMillis();
    }

    /** A revocation ends the wait as if the caller had given it up, and {@link #word} then refuses. */
    private RevocationCopy.Watch watchToken(Attempt attempt) {
        Valid valid = requireNonNull(token);
        return parts.revocations()
                .watch(valid.subject(), valid.issuedAtS(), valid.withdrawn(), attempt.cancellation()::endInput);
    }

    /** Its callback is made here, where it cannot keep the request's headers and body while it waits. */
    void poll(Attempt attempt, Deadline until) {
        parts.edge().submit(attempt, first -> awaitEvents(attempt, first, until));
    }

    void readFeed(Attempt attempt, Deadline until) {
        RevocationCopy.Watch watch = watchToken(attempt);
        parts.edge().readFeed(attempt, until, verdict -> {
            watch.end();
            wordAfterWait(verdict, this::endUntimed);
        });
    }

    /** The wait is no latency, so the request is timed up to its first page. */
    private void awaitEvents(Attempt attempt, Verdict first, Deadline until) {
        long tookNanos = parts.clock().nanos() - startedAt;
        parts.edge().triage().heard(first);
        if (sample != null) {
            sample.answered(first.reply() instanceof Reply.Answer ? 200 : 503, tookNanos);
        }
        RevocationCopy.Watch watch = watchToken(attempt);
        parts.edge().awaitEvents(attempt, first, until, last -> {
            watch.end();
            wordAfterWait(last, answer -> {
                parts.metrics().answered(route, answer.status(), tookNanos);
                send(answer);
            });
        });
    }

    void end(Outbound answer) {
        long tookNanos = parts.clock().nanos() - startedAt;
        parts.metrics().answered(route, answer.status(), tookNanos);
        if (sample != null) {
            sample.answered(answer.status(), tookNanos);
        }
        send(answer);
    }

    /** For the feed, whose waits are no latency. */
    private void endUntimed(Outbound answer) {
        parts.metrics().count(route, answer.status());
        if (sample != null) {
            sample.answered(answer.status(), 0);
        }
        send(answer);
    }

    /** It is no attempt, so it does not count for its route. */
    void preflight() {
        Outbound answer = Cors.preflight();
        parts.metrics().count(null, answer.status());
        send(answer);
    }

    private void send(Outbound answer) {
        parts.cors().share(answer, origin);
        if (tellsClock) {
            answer.with(Header.NOW_MS, Long.toString(System.currentTimeMillis()));
        }
        respond.accept(answer.with(
                Header.REQUEST_ID, requestId != null ? requestId : AttemptHeaders.newRequestId(parts.random())));
    }
}
