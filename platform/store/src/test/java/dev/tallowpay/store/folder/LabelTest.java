package dev.tallowpay.store.folder;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    void anothersLabelNamesWhatDiffers() throws IOException {
        Label.ofState(new Seat(-2, 1, 0)).putOn(folder);

        assertThatThrownBy(() -> Label.ofState(new Seat(-2, 12, 0)).check(folder))
                .isInstanceOf(ForeignFolderException.class)
                .hasMessageContaining("of another shard: it belongs to shard 1, and this is shard 12");
    }
}
