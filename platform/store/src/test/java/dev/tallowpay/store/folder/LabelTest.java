package dev.tallowpay.store.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabelTest {
    private static final Label OWN = Label.ofLog(new Seat(-2, 12, 1));

    @TempDir
    Path folder;

    @Test
    void aLabelThatIsCutShortAnywhereIsDamageAndNotAnothers() throws IOException {
        OWN.putOn(folder);
        OWN.check(folder);
        String whole = Files.readString(folder.resolve("identity"));

        for (int length = 0; length < whole.length(); length++) {
            Files.writeString(folder.resolve("identity"), whole.substring(0, length));
            assertThatThrownBy(() -> OWN.check(folder)).isInstanceOf(DamagedFolderException.class);
        }
    }

    @Test
    void aFlippedBitAnywhereInEitherFileIsMended() throws IOException {
        OWN.putOn(folder);
        byte[] whole = Files.readAllBytes(folder.resolve("identity"));
        for (String name : List.of("identity", "identity.copy")) {
            for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
                byte[] flipped = whole.clone();
                flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
                Files.write(folder.resolve(name), flipped);
                OWN.check(folder);
            }
            OWN.putOn(folder);
            assertThat(folder.resolve(name)).hasBinaryContent(whole);
        }
    }

    @Test
    void aLabelThatDiffersInOneBitIsAnothersIfItsCopySaysSoOrItHasNone() throws IOException {
        Label.ofLog(new Seat(-2, 12, 0)).putOn(folder);
        assertThatThrownBy(() -> OWN.check(folder)).isInstanceOf(ForeignFolderException.class);
        Files.delete(folder.resolve("identity.copy"));
        assertThatThrownBy(() -> OWN.check(folder)).isInstanceOf(ForeignFolderException.class);
    }

    @Test
    void anothersLabelNamesWhatDiffers() throws IOException {
        Label.ofState(new Seat(-2, 1, 0)).putOn(folder);

        assertThatThrownBy(() -> Label.ofState(new Seat(-2, 12, 0)).check(folder))
                .isInstanceOf(ForeignFolderException.class)
                .hasMessageContaining("of another shard: it belongs to shard 1, and this is shard 12");
    }
}
