package dev.tallowpay.store.state;

import dev.tallowpay.store.history.BlockSnapshot;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.SectionSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;

/** A {@link PromptHistory} that shows its seals only some time later, as a busy disk would, but by a seed. */
public final class LaggingHistory {
    private final History history;
    private final Random random;
    private BlockSnapshot shown;

    private LaggingHistory(History history, Random random) {
        this.history = history;
        this.random = random;
        shown = history.blocks();
    }

    public static StateMachine openState(Path folder, int shard, int founders, SectionSource archive, long seed)
            throws IOException {
        Random random = new Random(seed);
        return PromptHistory.openState(folder, shard, founders, (files, saved, budget) -> {
            History prompt = PromptHistory.around(Histories.with(archive).open(files, saved, budget));
            return new LaggingHistory(prompt, random).proxy();
        });
    }

    private History proxy() {
        return PromptHistory.proxy(History.class, (_, method, arguments) -> switch (method.getName()) {
            case "blocks" -> shown;
            case "searchableBefore" -> {
                shown = random.nextInt(40) == 0 ? history.blocks() : shown;
                yield shown.sealedBefore();
            }
            default -> PromptHistory.call(history, method, arguments);
        });
    }
}
