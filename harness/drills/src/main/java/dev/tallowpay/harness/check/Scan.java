package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Rule.REFUSAL_FINAL;
import static dev.tallowpay.harness.check.Breaches.Rule.TIMELY_CLOSE;

import dev.tallowpay.harness.check.Fact.Source;
import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Entry;
import dev.tallowpay.harness.history.KeyState;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.LoadLog;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;
import dev.tallowpay.policies.PolicyName;
import java.util.function.Consumer;

/** The pass over one history file: judges what it can at once, counts, and files the rest by shopper. */
final class Scan implements Consumer<Entry> {
    static final long CLOSE_LIMIT_US = 15_000_000;

    private final LoadLog log;
    private final Faults faults;
    private final Breaches breaches;
    private final AnswerCheck answers;
    private final FeedCheck feeds;
    private final Buckets.Writer facts;
    private final Tally tally;
    private final ExpiredWork expiredWork;
    private final CompletenessCheck completeness;

    Scan(
            LoadLog log,
            RunRecord run,
            PriceBook prices,
            Breaches breaches,
            Buckets.Writer facts,
            Tally tally,
            ExpiredWork expiredWork,
            CompletenessCheck completeness) {
        this.completeness = completeness;
        this.log = log;
        this.faults = run.faults();
        this.expiredWork = expiredWork;
        this.breaches = breaches;
        this.facts = facts;
        this.tally = tally;
        answers = new AnswerCheck(
                prices, breaches, PolicyName.parse(run.drill().policy()).resendsInside());
        feeds = new FeedCheck(log.openingCredit(), breaches, facts, completeness);
    }

    @Override
    public void accept(Entry entry) {
        tally.entries++;
        switch (entry.getIsCase()) {
            case REQUEST -> request(new Story(entry.getRequest(), log));
            case KEY_STATE -> keyState(entry.getKeyState());
            case FEED_PAGE -> feeds.page(entry.getFeedPage());
            case SHOP_FEED_PAGE -> feeds.shopPage(entry.getShopFeedPage());
            case FINAL_STATE -> {
                tally.accountsAudited++;
                feeds.end(entry.getFinalState());
            }
            case DELAY, IS_NOT_SET -> {}
        }
    }

    private void request(Story story) {
        tally.requests++;
        boolean correct = answers.check(story);
        if (story.request.getCounted()) {
            tally.count(story, correct);
            expiredWork.allowForLink(story);
        }
        if (story.kind.write()) {
            write(story);
        } else if (story.answer != null) {
            reading(story, story.answer);
        }
    }

    private void write(Story story) {
        Request request = story.request;
        Fact.Builder fact = fact(story, Source.WRITE)
                .setSaid(story.fate)
                .setCounterpart(request.getCounterpart())
                // What the end of a hold moves is what goes back.
                .setAmount(story.kind.endsAHold() ? Sale.PRICE - request.getAmount() : request.getAmount())
                .setProduct(request.getProduct())
                .setOrder(request.getAbout())
                .setFromUs(story.plannedUs)
                .setToUs(Faults.FOREVER);
        if (request.hasTerms()) {
            // A card order moves nothing until it is funded.
            fact.setTerms(request.getTerms()).setAmount(request.getTerms().getCard() ? 0 : request.getAmount());
        }
        Attempt answer = story.answer;
        if (answer != null) {
            fact.setToUs(story.readUs(answer)).setStatus(answer.getStatus()).setDecidedBy(answer.getDecidedBy());
            if (story.kind == Kind.CHECKOUT) {
                fact.setOrder(answer.getOrder());
            }
        }
        for (Attempt attempt : request.getAttemptsList()) {
            if (attempt.getOutcome() == Said.REFUSED) {
                fact.addRefusedAttempts(attempt.getNumber());
            }
        }
        tally.acknowledgedWrites += story.fate == Said.APPLIED ? 1 : 0;
        tally.refusedWriteAttempts += fact.getRefusedAttemptsCount();
        facts.add(fact);
    }

    private void reading(Story story, Attempt answer) {
        Fact.Builder fact =
                fact(story, Source.READING).setFromUs(story.leftUs(answer)).setToUs(story.readUs(answer));
        switch (story.kind) {
            case BALANCE, CART_READ -> facts.add(fact.setAmount(answer.getAmount()));
            case EVENTS, EVENT_WAIT -> completeness.page(story, answer);
            case KEY_POLL ->
                facts.add(fact.setSource(Source.KEY_STATE)
                        .setId(story.request.getAbout())
                        .setSaidValue((int) answer.getAmount()));
            default -> {}
        }
    }

    private static Fact.Builder fact(Story story, Source source) {
        return Fact.newBuilder()
                .setShopper(story.request.getShopper())
                .setSource(source)
                .setKind(story.kind.ordinal())
                .setId(story.request.getId());
    }

    private void keyState(KeyState state) {
        long askedUs = state.getAskedUs() - log.startUs();
        long answeredUs = state.getAnsweredUs() - log.startUs() + 1;
        if (state.getClosing()) {

            long tookUs = answeredUs - faults.storeInReachSince(askedUs, answeredUs);
            tally.keysClosed += state.getState() == Said.NOTHING ? 0 : 1;
            tally.slowestCloseUs = Math.max(tally.slowestCloseUs, tookUs);
            if (state.getState() == Said.OPEN) {
                breaches.add(REFUSAL_FINAL, "closing a key left it open", state.getId(), Names.NOBODY);
            } else if (tookUs > CLOSE_LIMIT_US) {
                breaches.add(TIMELY_CLOSE, "a key could not be closed within 15 s", state.getId(), Names.NOBODY);
            }
        }
        facts.add(Fact.newBuilder()
                .setShopper(state.getShopper())
                .setSource(Source.KEY_STATE)
                .setId(state.getId())
                .setSaid(state.getState())
                .setDecidedBy(state.getDecidedBy())
                .setFromUs(askedUs)
                .setToUs(answeredUs));
    }
}
