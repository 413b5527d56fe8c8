package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.store.api.v4.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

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
}
