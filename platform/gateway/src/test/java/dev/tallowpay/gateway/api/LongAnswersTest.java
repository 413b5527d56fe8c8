package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.gateway.admission.Verdict;
import dev.tallowpay.rpc.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LongAnswersTest {
    private static final Verdict PAGE = new Verdict(new Reply.Answer(new byte[128 << 10]), 0, null);

    private final List<Runnable> helper = new ArrayList<>();
    private final List<Verdict> delivered = new ArrayList<>();
    private final LongAnswers answers = new LongAnswers(helper::add);

    @Test
    void whileAHelperIsFarBehindAReadLosesItsPageAndAWriteNeverItsAnswer() {
        long fitting = Runtime.getRuntime().maxMemory() / 48 / (128 << 10) + 1;
        for (int n = 0; n <= fitting; n++) {
            answers.deliver(PAGE, false, 0, delivered::add);
        }
        answers.deliver(PAGE, true, 0, delivered::add);
        assertThat(answers.isFull()).isTrue();

        helper.forEach(Runnable::run);

        assertThat(delivered).endsWith(PAGE, LongAnswers.NO_ROOM, PAGE).containsOnlyOnce(LongAnswers.NO_ROOM);
        assertThat(answers.isFull()).isFalse();
    }
}
