package dev.tallowpay.harness.load;

import dev.tallowpay.harness.history.Catalog;
import dev.tallowpay.harness.history.Kind;
import dev.tallowpay.harness.load.LoadGenerator.Settings;
import dev.tallowpay.harness.load.http.Dialer;
import dev.tallowpay.harness.load.http.Dialer.Address;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * What all of a generator's lanes share. Times in the generator are readings of {@link System#nanoTime}.
 *
 * @param origin time zero of the history
 */
record World(
        Target target,
        Workload workload,
        Settings settings,
        int lanes,
        long origin,
        Catalog catalog,
        Prices prices,
        Dialer dialer,
        List<Address> gateways) {
    static World of(Target target, Workload workload, Settings settings, int lanes) throws IOException {
        Market market = workload.market();
        Catalog catalog = new Catalog(
                market.merchants(),
                Math.ceilDiv(market.productsPerMerchant(), settings.parts()),
                market.sale(),
                workload.hasAny(Set.of(Kind.OFFER, Kind.CARD_OFFER, Kind.OFFERED_CHECKOUT)));
        boolean tls = target.gateways().getFirst().getScheme().equals("https");
        return new World(
                target,
                workload,
                settings,
                lanes,
                System.nanoTime(),
                catalog,
                new Prices(catalog),
                new Dialer(tls, target.trustedCertificate()),
                target.gateways().stream().map(Address::of).toList());
    }

    int part() {
        return settings.part().index();
    }

    int devices() {
        return workload.populations().stream().mapToInt(Population::devices).sum();
    }

    /** A moment as the history stores it. */
    long micros(long nanoTime) {
        return (nanoTime - origin) / 1_000;
    }
}
