package dev.tallowpay.harness.history;

import java.util.Objects;

/**
 * What is on sale at the start. Prices and baskets follow from a few numbers, so a history need not
 * spell them out. Each machine sets and changes products of its own, and so knows their prices.
 *
 * @param products how many each merchant has, for each machine
 * @param offers whether the run has any. The marketplace's feed and account are then read too
 */
public record Catalog(int merchants, int products, Sale sale, boolean offers) {
    /** A shopper's cart holds the first few products of one merchant, with 16 bits for each quantity. */
    public static final int CART_LINES = 4;

    /** A packed cart that holds something which was never put in it. */
    public static final long ALIEN_CART = -1;

    /** A history from before there were sales has none. */
    public Catalog {
        sale = Objects.requireNonNullElse(sale, Sale.NONE);
    }

    public Catalog(int merchants, int products) {
        this(merchants, products, Sale.NONE, false);
    }

    /** The number of the {@link Sale}'s product. */
    public int limitedProduct() {
        return products + 1;
    }

    /** Stands for what an order says. Begin with 0, add each line, and then add the reference's hash code. */
    public static int withLine(int digest, int product, int quantity) {
        return 31 * (31 * digest + product) + quantity;
    }

    public static long firstPrice(int merchant, int product) {
        return 100L + Math.floorMod(scramble((long) merchant << 32 | product), 4_900);
    }

    /** The product on one line of a basket that starts with {@code first}. */
    public int product(int first, int line) {
        return (first + line) % products;
    }

    public static int quantity(int product) {
        return 1 + product % 2;
    }

    public int cartMerchant(int shopper) {
        return Names.merchant(Math.floorMod(scramble(shopper), merchants));
    }

    public static long cartLine(int product, int quantity) {
        return (long) quantity << (16 * product);
    }

    public static int quantityInCart(long cart, int product) {
        return (int) (cart >>> (16 * product)) & 0xffff;
    }

    /** Spreads neighbouring numbers over the whole range. */
    public static long scramble(long value) {
        long mixed = (value + 1) * 0x9e3779b97f4a7c15L;
        mixed = (mixed ^ mixed >>> 32) * 0xd6e8feb86659fd93L;
        return mixed ^ mixed >>> 32;
    }
}
