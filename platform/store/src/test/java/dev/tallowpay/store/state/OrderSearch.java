package dev.tallowpay.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.SaleLines;
import dev.tallowpay.store.cut.OrderLists;
import dev.tallowpay.store.cut.OrderMatching;
import dev.tallowpay.store.cut.OrderRepair;
import dev.tallowpay.store.history.SavedBlocks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Both searches of {@code accept-loss}, without its consoles.
 *
 * @param cut a checkpoint of each group, by its number. None has archived history
 */
public record OrderSearch(List<Path> cut, int foundingGroups) {
    public List<OrderRepair> repairs() throws IOException {
        List<OrderRepair> repairs = new ArrayList<>();
        BitSet seconds = search(new BitSet(), repairs);
        if (!seconds.isEmpty()) {
            assertThat(search(seconds, repairs).isEmpty()).isTrue();
        }
        return repairs;
    }

    static SavedBlocks.Segments segmentsIn(Path folder) {
        return (file, offset, bytes) ->
                Arrays.copyOfRange(Files.readAllBytes(folder.resolve(file)), (int) offset, (int) offset + bytes);
    }

    private BitSet search(BitSet seconds, List<OrderRepair> repairs) throws IOException {
        var lines = new ByteArrayOutputStream();
        var entries = new ByteArrayOutputStream();
        List<SavedState> states = new ArrayList<>();
        try {
            for (Path folder : cut) {
                states.add(SavedState.open(folder, states.size(), foundingGroups));
            }
            for (int i = 0; i < cut.size(); i++) {
                int group = i;
                Path folder = cut.get(group);
                List<ByteString> recollections = states.stream()
                        .map(other -> other.recollectionOf(group))
                        .toList();
                OrderLists.list(seconds, states.get(group), recollections, segmentsIn(folder), folder);
                Files.copy(folder.resolve(SaleLines.FILE), lines);
                Files.copy(folder.resolve(SaleLines.ENTRIES_FILE), entries);
            }
        } finally {
            states.forEach(SavedState::close);
        }
        OrderMatching matching = new OrderMatching(chunks -> chunks.accept(ByteBuffer.wrap(lines.toByteArray())), 3);
        matching.repair(Files.write(cut.getFirst().resolve("all-entries"), entries.toByteArray()), repairs::addAll);
        return matching.seconds();
    }
}
