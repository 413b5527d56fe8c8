package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Breaches.Rule.DURABLE_ONCE;
import static dev.tallowpay.harness.check.Breaches.Rule.HINTS;
import static dev.tallowpay.harness.check.Breaches.Rule.REFUSAL_FINAL;
import static dev.tallowpay.harness.check.Breaches.Rule.RIGHT_ANSWERS;

import dev.tallowpay.harness.check.Breaches.Rule;
import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import dev.tallowpay.harness.history.Request;
import dev.tallowpay.harness.history.Said;
import dev.tallowpay.harness.history.Sale;

/** Judges what can be judged from one request's own answers. For one thread. */
final class AnswerCheck {
    private static final long STALE_PRICE_US = 30_000_000;
    private static final int NOT_THE_OFFERS_KEY = 400;
    private static final int KEY_CLOSED = 410;
    private static final int KEY_REUSED = 422;

    private final PriceBook prices;
    private final Breaches breaches;
    private final boolean resendsInside;
    private boolean correct;

    AnswerCheck(PriceBook prices, Breaches breaches, boolean resendsInside) {
        this.resendsInside = resendsInside;
        this.prices = prices;
        this.breaches = breaches;
    }

    /** Returns whether every answer was correct. */
    boolean check(Story story) {
        correct = true;
        for (Attempt attempt : story.request.getAttemptsList()) {
            if (attempt.getStatus() != 0) {
                check(story, attempt);
            }
        }
        return correct;
    }

    private void check(Story story, Attempt attempt) {
        if (!allowed(story, attempt)) {
            breach(RIGHT_ANSWERS, "an answer that the API does not allow for this request", story);
        } else if (Story.saysComeBack(attempt)) {
            if (attempt.getHintMs() == 0) {
                breaches.add(
                        HINTS, "a refusal without Retry-After and Retry-After-Ms", story.request.getId(), Names.NOBODY);
            }
        } else if (attempt.getAltered()) {
            if (attempt.getStatus() != refusalOfAltered(story)) {
                breach(
                        DURABLE_ONCE,
                        story.request.hasTerms()
                                ? "an offer was accepted under another key"
                                : "a used key was accepted with another body",
                        story);
            }
        } else {
            content(story, attempt);
            if (story.kind.write() && story.answer != null) {
                decision(story, attempt, story.answer);
            }
        }
    }

    private static int refusalOfAltered(Story story) {
        return story.request.hasTerms() ? NOT_THE_OFFERS_KEY : KEY_REUSED;
    }

    private static boolean allowed(Story story, Attempt attempt) {
        Said outcome = attempt.getOutcome();
        Kind kind = story.kind;
        if (!kind.write()) {
            return Story.saysComeBack(attempt)
                    || (kind == Kind.PRODUCT_READ && Story.findsNoProduct(attempt))
                    || (attempt.getStatus() == 200 && attempt.getProblem().isEmpty());
        }
        boolean money = kind.movesMoney();
        return switch (attempt.getStatus()) {
            case 200, 201 ->
                outcome == Said.APPLIED && attempt.getProblem().isEmpty() && money == (attempt.getStatus() == 201);
            case 402 ->
                outcome == Said.NOT_APPLIED
                        && kind.shopperPays()
                        && !story.request.getTerms().getCard();
            case 409 -> outcome == Said.NOT_APPLIED && mayConflict(story, attempt);
            case KEY_CLOSED -> outcome == Said.NOT_APPLIED;
            case KEY_REUSED, NOT_THE_OFFERS_KEY ->
                outcome == Said.REFUSED && attempt.getAltered() && attempt.getStatus() == refusalOfAltered(story);
            case 429 -> outcome == Said.REFUSED;
            case 503, 504 -> outcome == Said.REFUSED || outcome == Said.UNKNOWN;
            default -> false;
        };
    }

    private static boolean mayConflict(Story story, Attempt attempt) {
        String problem = attempt.getProblem();
        return switch (story.kind) {
            case CHECKOUT ->
                problem.equals("offer_expired")
                        ? story.mayHaveExpired(attempt)
                        : story.reserves() == problem.equals("out_of_stock");
            case FUND -> problem.equals("hold_ended") && story.mayHaveExpired(attempt);
            case CAPTURE, VOID -> problem.equals("hold_ended");
            case REFUND, CART_ADD -> true;
            default -> false;
        };
    }

    private void content(Story story, Attempt attempt) {
        Request request = story.request;
        boolean applied = attempt.getStatus() / 100 == 2;
        long adjusted = request.getTerms().getAdjusted();
        switch (story.kind) {
            case QUOTE -> priced(story, attempt, attempt.getAmount());
            case OFFER -> {
                if (request.getLines() > 0) {
                    priced(story, attempt, attempt.getAmount() - adjusted);
                } else if (attempt.getAmount() != Sale.PRICE) {
                    breach(RIGHT_ANSWERS, "an offer's total is not the sale's price", story);
                }
            }
            case CHECKOUT -> {
                if (applied && attempt.getAmount() != request.getAmount()) {
                    breach(DURABLE_ONCE, "the charge differs from the accepted total", story);
                } else if (applied && request.getLines() > 0) {
                    priced(story, attempt, request.getAmount() - adjusted);
                } else if (attempt.getStatus() == 409
                        && !story.reserves()
                        && !attempt.getProblem().equals("offer_expired")
                        && prices.leastTotal(request, story.plannedUs) == request.getAmount() - adjusted
                        && prices.mostTotal(request, story.readUs(attempt)) == request.getAmount() - adjusted) {
                    breach(RIGHT_ANSWERS, "a checkout at the right total was declined for its total", story);
                }
            }
            case ORDER_READ -> {
                if (attempt.getOrder() != request.getAbout()
                        || attempt.getAmount() != request.getAmount()
                        || attempt.getBodyHash() != digestOfOrder(request)) {
                    breach(RIGHT_ANSWERS, "an order differs from its checkout", story);
                }
            }
            case PRODUCT_READ -> {
                if (attempt.getAmount() != request.getAmount()) {
                    breach(DURABLE_ONCE, "a product is not as its last acknowledged write left it", story);
                }
            }
            case REFUND, TOP_UP, PAYOUT, CAPTURE, PRICE_CHANGE, NEW_PRODUCT, PRODUCT_REMOVAL, CART_ADD, CART_SET -> {
                if (applied && attempt.getAmount() != request.getAmount()) {
                    breach(RIGHT_ANSWERS, "the answer's amount differs from the request's", story);
                }
            }
            case EVENTS, EVENT_WAIT -> {
                for (int i = 0; i < attempt.getSequencesCount(); i++) {
                    if (attempt.getSequences(i) != request.getAmount() + 1 + i) {
                        breach(RIGHT_ANSWERS, "a page of events has a gap or a repeat", story);
                        break;
                    }
                }
            }
            default -> {}
        }
    }

    private int digestOfOrder(Request read) {
        if (read.getAmount() == Sale.PRICE) {
            return Catalog.withLine(0, read.getProduct(), 1)
                    + Sale.reference(read.getShopper()).hashCode();
        }
        int digest = 0;
        for (int line = 0; line < read.getLines(); line++) {
            int product = prices.catalog().product(read.getProduct(), line);
            digest = Catalog.withLine(digest, product, Catalog.quantity(product));
        }
        return digest;
    }

    /** A replay repeats an earlier attempt's prices, so their age counts from the request's beginning. */
    private void priced(Story story, Attempt attempt, long total) {
        long askedUs = story.kind.write() ? story.plannedUs : story.leftUs(attempt);
        long least = prices.leastTotal(story.request, askedUs - STALE_PRICE_US);
        long most = prices.mostTotal(story.request, story.readUs(attempt));
        if (total < least || total > most) {
            breach(RIGHT_ANSWERS, "a total of " + total + " where the prices allow " + least + " to " + most, story);
        }
    }

    private void decision(Story story, Attempt attempt, Attempt first) {
        if (attempt.getOutcome() != first.getOutcome()) {
            breach(REFUSAL_FINAL, "one key was answered both applied and not_applied", story);
        } else if (attempt.getOrder() != first.getOrder()) {
            breach(DURABLE_ONCE, "one key made two orders", story);
        } else if (attempt.getStatus() == KEY_CLOSED && first.getStatus() == KEY_CLOSED) {
            return;
        } else if (attempt.getDecidedBy() != first.getDecidedBy()) {
            breach(DURABLE_ONCE, "one key was decided twice", story);
        } else if (attempt.getStatus() != first.getStatus() || attempt.getBodyHash() != first.getBodyHash()) {
            breach(RIGHT_ANSWERS, "a replay differs from the first answer", story);
        } else if (!namesItsDecider(attempt)) {
            breach(RIGHT_ANSWERS, "an answer's request_id and Idempotent-Replayed do not fit its attempt", story);
        }
        for (Attempt other : story.request.getAttemptsList()) {
            if (other.getNumber() == attempt.getDecidedBy() && other.getOutcome() == Said.REFUSED) {
                breach(REFUSAL_FINAL, "an attempt that was answered refused decided its key", story);
            }
        }
    }

    private boolean namesItsDecider(Attempt attempt) {
        boolean own = attempt.getDecidedBy() == attempt.getNumber();
        return attempt.getDecidedBy() > 0 && (attempt.getReplayed() ? !own || resendsInside : own);
    }

    private void breach(Rule rule, String what, Story story) {
        correct = false;
        breaches.add(rule, what, story.request.getId(), Names.NOBODY);
    }
}
