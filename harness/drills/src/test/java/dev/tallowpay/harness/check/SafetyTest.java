package dev.tallowpay.harness.check;

import static dev.tallowpay.harness.check.Planted.ANN;
import static dev.tallowpay.harness.check.Planted.OPENING_CREDIT;
import static dev.tallowpay.harness.check.Planted.PRICE;
import static dev.tallowpay.harness.check.Planted.SHOP;
import static dev.tallowpay.harness.check.Planted.answer;
import static dev.tallowpay.harness.check.Planted.applied;
import static dev.tallowpay.harness.check.Planted.charged;
import static dev.tallowpay.harness.check.Planted.read;
import static dev.tallowpay.harness.check.Planted.refused;
import static dev.tallowpay.harness.check.Planted.silence;
import static dev.tallowpay.harness.history.Kind.BALANCE;
import static dev.tallowpay.harness.history.Kind.CART_ADD;
import static dev.tallowpay.harness.history.Kind.CART_READ;
import static dev.tallowpay.harness.history.Kind.CART_REMOVE;
import static dev.tallowpay.harness.history.Kind.CHECKOUT;
import static dev.tallowpay.harness.history.Kind.EVENTS;
import static dev.tallowpay.harness.history.Kind.PRICE_CHANGE;
import static dev.tallowpay.harness.history.Kind.QUOTE;
import static dev.tallowpay.harness.history.Kind.REFUND;
import static dev.tallowpay.harness.history.Kind.TOP_UP;
import static dev.tallowpay.harness.history.Said.APPLIED;
import static dev.tallowpay.harness.history.Said.NOT_APPLIED;
import static dev.tallowpay.harness.history.Said.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.harness.check.Report.Verdict;
import dev.tallowpay.harness.history.Catalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Small histories, each with one thing wrong or one thing that only looks wrong. */
class SafetyTest {
    private static final long FIRST_ORDER = 100;

    @TempDir
    Path folder;

    record Plant(String name, String evidence, Consumer<Planted> plant) {
        @Override
        public String toString() {
            return name;
        }
    }

    static List<Plant> allowed() {
        return List.of(
                new Plant("a refusal and then a charge", "", run -> {
                    run.checkout(1, refused(), charged(7));
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("a replay of a lost answer", "", run -> {
                    run.checkout(1, silence(), charged(7).setDecidedBy(1).setReplayed(true));
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("unknown keys that went either way", "", run -> {
                    run.closed(run.checkout(1, silence()), 4, 5, APPLIED, 1);
                    run.closed(run.checkout(1, silence()), 4, 5, NOT_APPLIED, -1);
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("a close that waits for a fault to end", "", run -> {
                    run.fault("stall", 1, 11);
                    run.closed(run.checkout(1, silence()), 4, 25, NOT_APPLIED, -1);
                }),
                new Plant("a refund, one too many declined, and a top-up", "", run -> {
                    run.request(REFUND, 1, PRICE - 1, applied(201, PRICE - 1)).setAbout(FIRST_ORDER);
                    run.request(REFUND, 2, 2, answer(409, NOT_APPLIED)).setAbout(FIRST_ORDER);
                    run.request(TOP_UP, 3, 50, applied(201, 50));
                    run.moved(REFUND, PRICE - 1, FIRST_ORDER);
                    run.moved(TOP_UP, 50, 0);
                }),
                new Plant("a balance without a top-up that only closing knew of", "", run -> {
                    run.closed(run.request(TOP_UP, 1, 50, silence()), 4, 5, APPLIED, 1);
                    run.request(BALANCE, 6, 0, read(OPENING_CREDIT - PRICE));
                    run.moved(TOP_UP, 50, 0);
                }),
                new Plant("a price that was replaced 29 s ago", "", run -> {
                    run.request(PRICE_CHANGE, 1, PRICE + 1, applied(200, PRICE + 1));
                    run.request(QUOTE, 30, 0, read(PRICE));
                    run.checkout(2, answer(409, NOT_APPLIED));
                }),
                new Plant("an add that overlaps a removal and survives", "", run -> {
                    run.request(CART_ADD, 1, 2, applied(200, 2));
                    run.request(CART_REMOVE, 2, 0, applied(200, 0));
                    run.request(CART_ADD, 2.001, 3, applied(200, 3));
                    run.finalState(ANN).setCart(Catalog.cartLine(0, 3));
                }),
                new Plant("another body turned away", "", run -> {
                    run.checkout(1, charged(7), answer(422, REFUSED).setAltered(true));
                    run.moved(CHECKOUT, PRICE, 7);
                }));
    }

    static List<Plant> notDurableOnce() {
        return List.of(
                new Plant("a lost checkout", "not among the events", run -> run.checkout(1, charged(7))),
                new Plant("a doubled checkout", "took effect twice", run -> run.moved(CHECKOUT, PRICE, 7)),
                new Plant("a doubled top-up", "took effect twice", run -> {
                    run.request(TOP_UP, 1, 50, applied(201, 50));
                    run.moved(TOP_UP, 50, 0);
                    run.moved(TOP_UP, 50, 0);
                }),
                new Plant(
                        "a lost checkout that only closing knew of",
                        "not among the events",
                        run -> run.closed(run.checkout(1, silence()), 4, 5, APPLIED, 1)),
                new Plant("two orders for one key", "two orders", run -> {
                    run.checkout(1, charged(7), charged(8));
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("another body accepted", "another body", run -> {
                    run.checkout(1, charged(7), charged(7).setAltered(true));
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("an overcharge", "nobody asked for", run -> {
                    run.checkout(1, charged(7));
                    run.moved(CHECKOUT, PRICE + 1, 7);
                }),
                new Plant("a credit that never came", "only the shopper has", run -> {
                    run.checkout(1, charged(7));
                    run.event(ANN, SHOP, CHECKOUT, -PRICE, 7);
                }),
                new Plant(
                        "a credit that came twice",
                        "the shopper lacks",
                        run -> run.event(SHOP, ANN, CHECKOUT, PRICE, FIRST_ORDER)),
                new Plant(
                        "a balance that is off",
                        "the events add up to",
                        run -> run.finalState(SHOP).setBalance(PRICE + 1)),
                new Plant("an overdraft", "overdraws", run -> {
                    run.request(
                                    CHECKOUT,
                                    1,
                                    OPENING_CREDIT,
                                    applied(201, OPENING_CREDIT).setOrder(7))
                            .setLines(0);
                    run.moved(CHECKOUT, OPENING_CREDIT, 7);
                }),
                new Plant("a refund of more than was paid", "more than was paid", run -> {
                    run.request(REFUND, 1, PRICE + 1, applied(201, PRICE + 1)).setAbout(FIRST_ORDER);
                    run.moved(REFUND, PRICE + 1, FIRST_ORDER);
                }),
                new Plant(
                        "a lost key",
                        "is not applied",
                        run -> run.closed(
                                run.request(PRICE_CHANGE, 1, PRICE + 1, applied(200, PRICE + 1)),
                                4,
                                5,
                                NOT_APPLIED,
                                -1)),
                new Plant("a lost cart edit", "edits allow 2 to 2", run -> {
                    run.request(CART_ADD, 1, 2, applied(200, 2));
                    run.finalState(ANN).setCart(0);
                }),
                new Plant("a lost removal", "edits allow 0 to 0", run -> {
                    run.request(CART_ADD, 1, 2, applied(200, 2));
                    run.request(CART_REMOVE, 2, 0, applied(200, 0));
                    run.request(CART_READ, 3, 0, read(Catalog.cartLine(0, 2)));
                }));
    }

    static List<Plant> notFinal() {
        return List.of(
                new Plant("a refused checkout that was charged", "took effect", run -> {
                    run.checkout(1, refused());
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("a closed key that was charged", "took effect", run -> {
                    run.closed(run.checkout(1, silence()), 4, 5, NOT_APPLIED, -1);
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("a refused attempt that a retry replays", "decided its key", run -> {
                    run.checkout(1, refused(), charged(7).setDecidedBy(1).setReplayed(true));
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("a refused attempt that closing names", "decided its key", run -> {
                    run.closed(run.checkout(1, refused(), silence()), 4, 5, APPLIED, 1);
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant("a refused cart edit that was made", "edits allow 0 to 0", run -> {
                    run.request(CART_ADD, 1, 2, refused());
                    run.finalState(ANN).setCart(Catalog.cartLine(0, 2));
                }),
                new Plant(
                        "a slow close",
                        "within 15 s",
                        run -> run.closed(run.checkout(1, silence()), 4, 20, NOT_APPLIED, -1)));
    }

    static List<Plant> wrongAnswers() {
        return List.of(
                new Plant("a wrong quote", "the prices allow", run -> run.request(QUOTE, 1, 0, read(PRICE + 1))),
                new Plant("a price that was replaced 31 s ago", "the prices allow", run -> {
                    run.request(PRICE_CHANGE, 1, PRICE + 1, applied(200, PRICE + 1));
                    run.request(QUOTE, 32, 0, read(PRICE));
                }),
                new Plant("a key burnt by a stale price", "at the right total", run -> {
                    run.request(PRICE_CHANGE, 1, PRICE + 1, applied(200, PRICE + 1));
                    run.request(CHECKOUT, 1.1, PRICE + 1, answer(409, NOT_APPLIED));
                }),
                new Plant(
                        "a decline with money in the account",
                        "the money was there",
                        run -> run.checkout(1, answer(402, NOT_APPLIED))),
                new Plant("a decline of what a top-up has covered", "the money was there", run -> {
                    run.request(TOP_UP, 1, 2 * PRICE, applied(201, 2 * PRICE));
                    run.request(CHECKOUT, 2, OPENING_CREDIT + PRICE, answer(402, NOT_APPLIED));
                    run.moved(TOP_UP, 2 * PRICE, 0);
                }),
                new Plant("a balance without a top-up that was answered", "a balance of", run -> {
                    run.request(TOP_UP, 1, 50, applied(201, 50));
                    run.request(BALANCE, 2, 0, read(OPENING_CREDIT - PRICE));
                    run.moved(TOP_UP, 50, 0);
                }),
                new Plant(
                        "a refund declined for nothing",
                        "the order covers it",
                        run -> run.request(REFUND, 1, 1, answer(409, NOT_APPLIED))
                                .setAbout(FIRST_ORDER)),
                new Plant("a replay with another body", "a replay differs", run -> {
                    run.checkout(
                            1,
                            charged(7),
                            charged(7).setDecidedBy(1).setReplayed(true).setBodyHash(5));
                    run.moved(CHECKOUT, PRICE, 7);
                }),
                new Plant(
                        "a stale balance", "the writes allow", run -> run.request(BALANCE, 1, 0, read(OPENING_CREDIT))),
                new Plant(
                        "a gap in a page",
                        "gap or a repeat",
                        run -> run.request(EVENTS, 1, 3, read(0).addSequences(4).addSequences(6))),
                new Plant("a gap in the final feed", "follows event 1", run -> {
                    run.checkout(1, charged(7));
                    run.event(ANN, SHOP, CHECKOUT, -PRICE, 7);
                    run.event(SHOP, ANN, CHECKOUT, PRICE, 7).setSequence(3);
                }),
                new Plant(
                        "a short list of orders",
                        "list of orders",
                        run -> run.finalState(SHOP).setOrdersDigest(0)),
                new Plant("a server error", "does not allow", run -> run.checkout(1, answer(500, REFUSED))));
    }

    @ParameterizedTest
    @MethodSource
    void allowed(Plant plant) throws IOException {
        Report report = check(plant);
        assertThat(Planted.evidence(report)).isEmpty();
        assertThat(report.promises())
                .containsEntry("durable_once", Status.HELD)
                .containsEntry("refusal_final", Status.HELD);
    }

    @ParameterizedTest
    @MethodSource
    void notDurableOnce(Plant plant) throws IOException {
        assertBreaks(plant, "durable_once");
    }

    @ParameterizedTest
    @MethodSource
    void notFinal(Plant plant) throws IOException {
        assertBreaks(plant, "refusal_final");
    }

    @ParameterizedTest
    @MethodSource
    void wrongAnswers(Plant plant) throws IOException {
        assertBreaks(plant, "right_answers");
    }

    private void assertBreaks(Plant plant, String check) throws IOException {
        Report report = check(plant);
        assertThat(Planted.broken(report)).containsExactly(check);
        assertThat(Planted.evidence(report)).contains(plant.evidence());
        assertThat(report.verdict()).isEqualTo(Verdict.FAIL);
    }

    private Report check(Plant plant) throws IOException {
        Planted run = new Planted(folder, 0);
        run.checkout(0, charged(FIRST_ORDER));
        run.moved(CHECKOUT, PRICE, FIRST_ORDER);
        plant.plant().accept(run);
        return run.check();
    }
}
