package dev.tallowpay.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host whose folder has the key {@code a}. */
class TokenKeyWitnessTest {
    @TempDir
    Path dir;

    private KeyPrints host = keys("a");

    @Test
    void anOldFolderBelievesTheFirstGatewayAndRemembers() throws IOException {
        assertThat(witness(false).admits(keys("b"))).isTrue();

        TokenKeyWitness restarted = witness(false);
        assertThat(restarted.admits(keys("a"))).isFalse();
        assertThat(restarted.admits(keys("b"))).isTrue();
        assertThat(restarted.vouches()).isFalse();
    }

    @Test
    void theKeyThatItBelievedIsRotatedWithItsOwn() throws IOException {
        TokenKeyWitness witness = witness(false);
        witness.admits(keys("b"));

        host = keys("a", "c");
        assertThat(witness.admits(keys("b", "c"))).isTrue();
        host = new KeyPrints("c", List.of("a", "c"), "a");
        assertThat(witness.admits(keys("b", "c"))).isTrue();
        assertThat(witness.admits(keys("b"))).isFalse();
        host = keys("c");
        assertThat(witness.admits(keys("b", "c"))).isFalse();
        assertThat(witness.admits(keys("c"))).isTrue();
        assertThat(witness.vouches()).isTrue();
    }

    @Test
    void gatewaysMayBeAtDifferentStepsOfARotation() throws IOException {
        TokenKeyWitness witness = witness(false);

        assertThat(List.of(keys("a", "b"), keys("b", "a"), keys("b"))).allMatch(witness::admits);
        assertThat(witness.admits(keys("x"))).isFalse();
    }

    @Test
    void aKeyThatTheFirstGatewayWasAboutToRetireIsNotBelieved() throws IOException {
        TokenKeyWitness witness = witness(false);
        witness.admits(new KeyPrints("b", List.of("a", "b"), "a"));

        assertThat(witness.admits(keys("a"))).isFalse();
        assertThat(witness.admits(keys("a", "b")))
                .as("one that has yet to switch")
                .isTrue();
    }

    @Test
    void aNewFolderOrOneWithAGatewayBelievesNobody() throws IOException {
        assertThat(witness(true).admits(keys("b"))).isFalse();

        TokenKeyStanding.SHARED.write(dir.resolve("token.key"));
        assertThat(witness(false).admits(keys("b"))).isFalse();
        assertThat(witness(false).vouches()).isTrue();
    }

    private TokenKeyWitness witness(boolean hasGateway) throws IOException {
        return new TokenKeyWitness(dir.resolve("token.key"), () -> host, () -> hasGateway, Runnable::run);
    }

    private static KeyPrints keys(String... inUseFirst) {
        return new KeyPrints(inUseFirst[0], List.of(inUseFirst), "");
    }
}
