package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.history.Names;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * Whose products a shopper keeps in its cart. That is one merchant for the whole run, so the hot merchant gets its share of
 * a population's carts, and not of single edits. Of several streams that add to them, the hottest counts.
 */
final class CartMerchants implements IntUnaryOperator {
    private final Catalog catalog;
    private final NavigableMap<Integer, Double> hotShareFromShopper = new TreeMap<>();

    CartMerchants(Catalog catalog, Workload workload) {
        this.catalog = catalog;
        int firstShopper = 0;
        for (Population population : workload.populations()) {
            hotShareFromShopper.put(firstShopper, hotShare(population, workload.streams()));
            firstShopper += population.devices();
        }
    }

    private static double hotShare(Population population, List<Stream> streams) {
        return streams.stream()
                .filter(stream -> stream.population().equals(population))
                .filter(stream -> stream.mix().weights().getOrDefault(Kind.CART_ADD, 0.0) > 0)
                .mapToDouble(stream -> stream.shape().hotMerchantShare())
                .max()
                .orElse(0);
    }

    @Override
    public int applyAsInt(int shopper) {
        double hotShare = Objects.requireNonNull(hotShareFromShopper.floorEntry(Names.index(shopper)))
                .getValue();
        double draw = (Catalog.scramble(~shopper) >>> 11) * 0x1p-53;
        return draw < hotShare ? Names.merchant(0) : catalog.cartMerchant(shopper);
    }
}
