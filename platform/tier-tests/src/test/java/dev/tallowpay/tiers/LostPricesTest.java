package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard loses a change of price, and gives its position to another. Node 0 lends prices to node 1. */
class LostPricesTest {
    private static final String MERCHANT = "merchant:m";

    private final World world = new World(1, 2, 1, 1);
    private final Path folder;
    private final Shard.Rollback rollback;

    LostPricesTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        set("a", 100);
        set("b", 100);
        rollback = world.shards.getFirst().copyTo(folder.resolve("copy"));
        set("a", 101);
        assertThat(price(0, "b")).isEqualTo(100);
        assertThat(price(1, "b")).isEqualTo(100);
    }

    @AfterEach
    void close() throws IOException {
        world.close();
    }

    @Test
    void theChangeThatTakesItsPlaceIsSeen() throws IOException {
        rollback.run();
        set("b", 900);

        browse(0, 3);
        assertThat(price(0, "b")).isEqualTo(900);
        assertThat(price(0, "a")).isEqualTo(100);
    }

    /** The lender is idle, and so polls seconds later than the borrower. */
    @Test
    void noPricesAreBorrowedFromANodeThatHasYetToNotice() throws IOException {
        // More than the borrower's own read brings back.
        for (int i = 0; i < 1_000; i++) {
            set("a" + i + "-", 1);
        }
        Shard.Rollback later = world.shards.getFirst().copyTo(folder.resolve("later"));
        set("a", 102);
        for (int i = 0; i < 1_000; i++) {
            price(0, "a" + i + "-");
        }
        browse(1, 2);
        browse(0, 1);
        world.time.pass(Duration.ofMillis(800));
        later.run();
        set("b", 900);

        browse(1, 8);
        assertThat(price(1, "b")).isEqualTo(900);
    }

    /** The lost change lies between the feed's position and the read's, so the feed alone sees nothing wrong. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aLostPriceThatWasReadAheadOfTheFeedIsDropped(int laterChanges) throws IOException {
        Shard.Rollback later = world.shards.getFirst().copyTo(folder.resolve("later"));
        set("c", 500);
        assertThat(price(0, "c")).isEqualTo(500);
        later.run();
        for (int i = 0; i < laterChanges; i++) {
            set("b", 900 + i);
        }

        browse(0, 3);
        assertThat(knows(0, "c")).isFalse();
    }

    @Test
    void soIsOneThatWasBorrowedFromANodeThatHadReadAhead() throws IOException {
        for (int i = 0; i < 1_000; i++) {
            set("a" + i + "-", 1);
        }
        browse(0, 2);
        Shard.Rollback later = world.shards.getFirst().copyTo(folder.resolve("later"));
        world.restartPricing(1, World.PRICING);
        price(1, "a");
        set("c", 500);
        assertThat(price(0, "c")).isEqualTo(500);
        later.run();
        price(1, "b");
        world.time.pass(Duration.ofMillis(50));
        assertThat(knows(1, "c")).as("borrowed").isTrue();

        browse(1, 3);
        assertThat(knows(1, "c")).isFalse();
    }

    private boolean knows(int node, String sku) {
        return World.answer(world.attempt(node, Calls.quote(MERCHANT, sku, 1))).hasQuote();
    }

    private void set(String sku, long price) {
        World.answer(world.attempt(1, Calls.setPrice(MERCHANT, sku + price, sku, price)));
    }

    private void browse(int node, int seconds) {
        for (int i = 0; i < 10 * seconds; i++) {
            price(node, "a");
            world.time.pass(Duration.ofMillis(100));
        }
    }

    private long price(int node, String sku) {
        return World.answer(world.attempt(node, Calls.quote(MERCHANT, sku, 1)))
                .getQuote()
                .getTotal();
    }
}
