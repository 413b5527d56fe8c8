package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.KeyState;
import dev.tallowpay.domain.Rejection;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shopper's shard is well, and no copy of the merchant's prices is young enough to use. */
class MerchantsShardDownTest extends Shop {
    MerchantsShardDownTest() throws IOException {}

    @Test
    void aReplayGetsItsFirstAnswer() {
        List<Request.Builder> writes = List.of(
                buyTea("paid", 1, 100),
                buyTea("declined", 1, 99),
                Calls.addToCart(shopper, "added", merchant, "tea", 1));
        List<Response> first = writes.stream().map(world::ask).toList();
        loseThePrices();

        assertThat(writes.stream().map(world::ask))
                .containsExactlyElementsOf(first.stream()
                        .map(answer -> answer.toBuilder().setReplayed(true).build())
                        .toList());
    }

    /** A refusal would tell the gateway that the shopper's shard has stalled. */
    @Test
    void aNewRequestIsAnsweredThatPricesAreUnavailableAndLeavesItsKeyOpen() {
        loseThePrices();
        leaveAReadUnanswered();

        for (Request.Builder request : needingPrices("k", "k")) {
            assertThat(world.ask(request).getRejection().getReason()).isEqualTo(Rejection.Reason.PRICES_UNAVAILABLE);
        }
        assertThat(world.ask(Calls.lookUp(shopper, "k")).getKeyState()).isEqualTo(KeyState.KEY_STATE_OPEN);
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT);
    }

    @Test
    void aRequestThatHasWaitedForPricesIsServedWhenTheyAreBack() {
        loseThePrices();
        List<Reply> replies = sendEach(Duration.ofSeconds(10));
        world.time.pass(Duration.ofSeconds(3));
        assertThat(replies).isEmpty();

        world.shardOf(merchant).thaw();
        settle();
        assertThat(replies).hasSize(3).noneMatch(reply -> World.answer(reply).hasRejection());
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT - 100);
    }

    @Test
    void itTimesOutIfTheyStayAwayAndDoesNothingLater() {
        loseThePrices();
        List<Reply> replies = sendEach(World.BUDGET);
        world.time.pass(World.BUDGET);
        world.shardOf(merchant).thaw();
        settle();

        assertThat(replies).hasSize(3).containsOnly(new Reply.Unknown(Cause.EXPIRED));
        assertThat(world.balance(shopper)).isEqualTo(World.OPENING_CREDIT);
    }

    @Test
    void aWriteThatHasWaitedForItsOwnShardIsNotRefusedEither() {
        loseThePrices();
        leaveAReadUnanswered();
        world.shardOf(shopper).freeze();
        List<Reply> replies = new ArrayList<>();
        world.send(0, buyTea("k", 1, 100), World.BUDGET, replies::add);
        world.time.pass(Duration.ofMillis(500));
        world.shardOf(shopper).thaw();
        world.shardOf(merchant).thaw();
        settle();

        assertThat(replies).singleElement().matches(reply -> World.answer(reply).hasReceipt());
    }

    /** Each has been to the shopper's shard already, to ask for its key. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writesThatHaveWaitedGoOnWithinTheRoomForRetries(boolean checkouts) {
        world.guarded = true;
        world.restartPricing(0, World.PRICING);
        loseThePrices();
        others(checkouts, 100, 5);
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 220; i++) {
            var write = checkouts ? buyTea("k" + i, 1, 100) : Calls.addToCart(shopper, "k" + i, merchant, "tea", 1);
            world.send(0, write, Duration.ofSeconds(20), replies::add);
        }
        others(checkouts, 100, 2);
        assertThat(replies).isEmpty();

        world.shardOf(merchant).thaw();
        others(checkouts, 100, 10);
        assertThat(replies).hasSizeBetween(100, 1000 / 5);
        others(checkouts, 100, 5);
        assertThat(replies).hasSize(220).noneMatch(reply -> World.answer(reply).hasRejection());
    }

    @Test
    void aFewThatHaveWaitedNeedNotWaitForRoom() {
        world.guarded = true;
        world.restartPricing(0, World.PRICING);
        loseThePrices();
        List<Reply> replies = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            world.send(0, buyTea("k" + i, 1, 100), Duration.ofSeconds(20), replies::add);
        }
        others(true, 10, 2);
        world.shardOf(merchant).thaw();
        others(true, 10, 1);

        assertThat(replies).hasSize(10).allMatch(reply -> World.answer(reply).hasReceipt());
    }

    /** Steady traffic in the flow of checkouts, or in that of carts. */
    private void others(boolean checkouts, int perSecond, int seconds) {
        for (int i = 0; i < perSecond * seconds; i++) {
            String key = "other" + world.time.nanos();
            var other = checkouts ? Calls.close(shopper, key) : Calls.removeFromCart(shopper, key, merchant, "coffee");
            world.send(0, other, World.BUDGET, _ -> {});
            world.time.pass(Duration.ofSeconds(1).dividedBy(perSecond));
        }
    }

    private List<Request.Builder> needingPrices(String checkoutKey, String cartKey) {
        return List.of(
                buyTea(checkoutKey, 1, 100),
                Calls.addToCart(shopper, cartKey, merchant, "tea", 1),
                Calls.quote(merchant, "tea", 1).setCaller(shopper));
    }

    private List<Reply> sendEach(Duration budget) {
        List<Reply> replies = new ArrayList<>();
        needingPrices("paid", "added").forEach(request -> world.send(0, request, budget, replies::add));
        return replies;
    }

    private void loseThePrices() {
        world.shardOf(merchant).freeze();
        world.time.pass(Duration.ofSeconds(31));
    }
}
