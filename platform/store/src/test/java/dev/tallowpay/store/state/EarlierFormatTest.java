package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Request;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas of two releases apply the same log, so its commands change their effect only with its format. */
class EarlierFormatTest {
    private static final String MERCHANT = "merchant:m";

    @ParameterizedTest
    @CsvSource({"4,true,1", "5,false,0"})
    void reservedUnitsCountAsTheFormatInForceSays(int format, boolean declined, long returned, @TempDir Path dir)
            throws IOException {
        try (Replica replica = new Replica(dir, 0, 1)) {
            replica.stamp(format);
            replica.ask(setStock(1));
            replica.ask(Build.reserveFor(Build.transfer("shopper:a", "k", MERCHANT, 7)));
            replica.reopen();

            Answer second = replica.ask(Build.reserveFor(Build.transfer("shopper:b", "k", MERCHANT, 7)));
            replica.ask(setStock(0));
            replica.ask(Build.fence(
                    replica.ask(Build.overdue()).getFindings().getOverdue().getReservations(0)));

            assertThat(second.getReserved().hasOutOfStock()).isEqualTo(declined);
            assertThat(replica.ask(Build.products(MERCHANT, "", 1))
                            .getFindings()
                            .getProducts()
                            .getProducts(0)
                            .getStock())
                    .isEqualTo(returned);
        }
    }

    private static Request setStock(long units) {
        return Build.changed(
                Build.putProduct(MERCHANT, "put" + units, "tea", 7),
                write -> write.getPutProductBuilder().setStock(units));
    }
}
