package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.store.api.v4.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptOutTest {
    @Test
    void aReplicaThatHasOnlyJustStartedCountsTheWaitOfThoseBeforeIt() throws InvalidProtocolBufferException {
        var now = new AtomicLong(77);
        var keptOut = new KeptOut(now::get);
        keptOut.noteAll();
        now.addAndGet(Duration.ofMillis(50).toNanos());

        List<Call> logged = new ArrayList<>();
        keptOut.logWith((call, _) -> logged.add(call), 0);

        assertThat(logged).hasSize(1);
        Request request = Request.parseFrom(logged.getFirst().body());
        assertThat(request.getCommand().getReprieve().getAllWaitedMs()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void aWaitOutlastsARestartUntilItsReprieveIsLogged(@TempDir Path dir) {
        Path file = dir.resolve("waited");
        startWith(file).noteAll();

        startWith(file).logWith((_, done) -> done.accept(new Reply.Refused(Cause.UNAVAILABLE)), 0);
        KeptOut third = startWith(file);
        assertThat(third.isEmpty()).isFalse();
        third.logWith((_, done) -> done.accept(new Reply.Answer(new byte[0])), 0);

        assertThat(startWith(file).isEmpty()).isTrue();
    }

    private static KeptOut startWith(Path file) {
        var keptOut = new KeptOut(() -> 0);
        keptOut.rememberIn(file, Runnable::run);
        return keptOut;
    }
}
