package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Response;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Bar;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.OrderStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Once a seller has its answer, no later checkout has the old stock or hold. Sellers use pricing node 0, and shoppers node 1. */
class RestrictionsTest extends Shop {
    private static final int BUYERS = 8;
    private static final int UNITS = 3;

    enum Change {
        LIMITED,
        MADE_ANEW,
        REMOVED,
        HELD,
        LIMITED_AND_THEN_HELD
    }

    enum Trouble {
        NONE,
        FROZEN,
        CUT_OFF,
        RESTARTED
    }

    private int keys;

    RestrictionsTest() throws IOException {}

    static Stream<Arguments> cases() {
        return Stream.of(Change.values())
                .flatMap(change -> Stream.of(Trouble.values()).map(trouble -> Arguments.of(change, trouble)));
    }

    @Test
    void norDoesOneOnAShardThatHasLostItsBars(@TempDir Path dir) throws IOException {
        Shard shoppers = world.shards.getFirst();
        assertThat(sold()).hasSize(BUYERS);
        settle();
        Shard.Rollback unbarred = shoppers.copyTo(dir.resolve("copy"));
        world.network.cut.add(List.of(world.pricing.get(1).host(), world.shardOf(merchant)));
        edit(Calls.removeProduct(merchant, key(), "tea"));
        unbarred.run();
        AcceptedLosses.accept(world, shoppers);

        assertThat(sold()).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("cases")
    void noLaterCheckoutEscapesAndNoPricingNodeHoldsTheSellerUp(Change change, Trouble trouble) {
        if (change == Change.LIMITED_AND_THEN_HELD) {
            edit(Calls.limit(merchant, key(), "tea", 100, 1_000));
        }
        assertThat(sold()).hasSize(BUYERS);
        Host node = world.pricing.get(1).host();
        switch (trouble) {
            case FROZEN -> node.freeze();
            case CUT_OFF -> world.network.cut.add(List.of(node, world.shardOf(merchant)));
            case RESTARTED -> {
                world.restartPricing(1, World.PRICING);
                assertThat(sold()).hasSize(BUYERS);
            }
            case NONE -> {}
        }

        long began = world.time.elapsedMillis();
        switch (change) {
            case LIMITED -> edit(limit());
            case REMOVED -> edit(Calls.removeProduct(merchant, key(), "tea"));
            case MADE_ANEW -> {
                edit(Calls.removeProduct(merchant, key(), "tea"));
                edit(limit());
            }
            case HELD, LIMITED_AND_THEN_HELD -> {
                Request.Builder hold = Calls.changePrice(merchant, key(), "tea", 100);
                hold.getChangeStockBuilder().setHoldS(600);
                edit(hold);
            }
        }
        assertThat(world.time.elapsedMillis() - began).isLessThan(30);
        if (trouble == Trouble.FROZEN) {
            node.thaw();
        }

        List<String> orders = sold();
        int expected = switch (change) {
            case LIMITED, MADE_ANEW -> UNITS;
            case REMOVED -> 0;
            case HELD, LIMITED_AND_THEN_HELD -> BUYERS;
        };
        assertThat(orders).hasSize(trouble == Trouble.CUT_OFF ? 0 : expected);
        if (expected == BUYERS) {
            assertThat(orders)
                    .allMatch(order -> world.ask(Calls.order(shopper, order))
                                    .getOrder()
                                    .getStatus()
                                    .getState()
                            == OrderStatus.State.HELD);
        }
    }

    @Test
    void aCheckoutThatWasPaidBeforeIsReplayedFromAnOldCopy() {
        Request.Builder checkout = buyTea("paid", 1, 100);
        assertThat(World.answer(world.attempt(1, checkout)).hasReceipt()).isTrue();
        world.network.cut.add(List.of(world.pricing.get(1).host(), world.shardOf(merchant)));
        edit(Calls.removeProduct(merchant, key(), "tea"));

        assertThat(World.answer(world.attempt(1, checkout)).getReplayed()).isTrue();
    }

    @Test
    void whileAShardLacksTheBarNoEditOfThatProductSucceedsAndAllOthersDo() {
        assertThat(sold()).hasSize(BUYERS);
        List<Host> way = List.of(world.pricing.get(0).host(), world.shardOf(shopper));
        world.network.cut.add(way);
        world.network.cut.add(List.of(world.pricing.get(1).host(), world.shardOf(merchant)));
        Request.Builder removal = Calls.removeProduct(merchant, key(), "tea");
        Request.Builder anew = limit();

        for (Request.Builder edit : List.of(removal, removal, anew, Calls.changeStock(merchant, key(), "tea", 1))) {
            assertThat(throughAGateway(edit)).isInstanceOf(Reply.Unknown.class);
        }
        edit(Calls.limit(merchant, key(), "coffee", 100, 1));

        world.network.cut.remove(way);
        assertThat(World.answer(throughAGateway(anew)).getReplayed()).isTrue();
        assertThat(sold()).isEmpty();

        world.network.cut.add(way);
        edit(Calls.setPrice(merchant, key(), "tea", 120));
    }

    @Test
    void aSlotTakesItsBarsToAShardThatDidNotExist() throws IOException {
        assertThat(sold()).hasSize(BUYERS);
        world.network.cut.add(List.of(world.pricing.get(1).host(), world.shardOf(merchant)));
        edit(Calls.removeProduct(merchant, key(), "tea"));

        world.addShard();
        world.move(shopper, 2);
        world.time.runUntil(() -> world.shards.get(2).balanceOf(shopper).isPresent());

        assertThat(sold()).isEmpty();
    }

    @Test
    void newProductsPricesAndFurtherStocksNeedNoBar() {
        IntStream.range(0, 50).forEach(i -> edit(Calls.limit(merchant, key(), "new" + i, 100, 5)));
        edit(Calls.limit(merchant, key(), "new0", 90, 0));
        edit(Calls.changeStock(merchant, key(), "new1", -1));
        edit(Calls.setPrice(merchant, key(), "tea", 120));

        assertThat(world.served(Command.KindCase.BAR)).isZero();
    }

    @Test
    void manyRemovalsShareTheirRounds() {
        IntStream.range(0, 200).forEach(i -> edit(Calls.setPrice(merchant, key(), "old" + i, 100)));
        List<Reply> replies = new ArrayList<>();
        IntStream.range(0, 200)
                .forEach(i ->
                        world.send(0, Calls.removeProduct(merchant, key(), "old" + i), World.BUDGET, replies::add));
        world.time.runUntil(() -> replies.size() == 200);

        assertThat(replies).allMatch(reply -> World.answer(reply).hasProduct());
        assertThat(world.served(Command.KindCase.BAR)).isLessThan(20);
    }

    @Test
    void theMerchantsOtherProductsSellInOneStepMeanwhile() {
        edit(Calls.setPrice(merchant, key(), "coffee", 100));
        assertThat(sold()).hasSize(BUYERS);
        // Both products have one cell once in 16,384 runs, so each shard gets a seed under which they do not.
        world.shards.forEach(shard ->
                shard.command(Command.newBuilder().setBar(Bar.newBuilder().setSeed(0x1234_5678_9ABC_DEF1L))));
        edit(Calls.removeProduct(merchant, key(), "coffee"));
        int writes = world.served(Command.KindCase.WRITE);

        assertThat(sold()).hasSize(BUYERS);
        assertThat(world.served(Command.KindCase.WRITE) - writes).isEqualTo(BUYERS);
    }

    private Request.Builder limit() {
        return Calls.limit(merchant, key(), "tea", 100, UNITS);
    }

    private void edit(Request.Builder edit) {
        Response answer = World.answer(throughAGateway(edit));
        assertThat(answer.hasPriceSet() || answer.hasProduct() || answer.hasStockChanged())
                .as("%s", answer)
                .isTrue();
    }

    private Reply throughAGateway(Request.Builder edit) {
        List<Reply> replies = new ArrayList<>();
        world.sendAndAwaitCredit(0, edit, World.BUDGET, replies::add);
        world.time.runUntil(() -> !replies.isEmpty());
        return replies.getFirst();
    }

    /** The orders of buyers who come at once, and make one attempt each. */
    private List<String> sold() {
        List<Reply> replies = new ArrayList<>();
        IntStream.range(0, BUYERS).forEach(_ -> world.send(1, buyTea(key(), 1, 100), World.BUDGET, replies::add));
        world.time.runUntil(() -> replies.size() == BUYERS);
        return replies.stream()
                .filter(Reply.Answer.class::isInstance)
                .map(World::answer)
                .filter(Response::hasReceipt)
                .map(paid -> paid.getReceipt().getOrderId())
                .toList();
    }

    private String key() {
        return "k" + keys++;
    }
}
