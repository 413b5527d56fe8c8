package dev.tallowpay.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.rpc.sim.VirtualLoop;
import dev.tallowpay.rpc.sim.VirtualTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EveryBeatTest {
    private static final Duration PERIOD = Duration.ofMillis(100);

    @Test
    void aLoopThatStartsLaterOrIsPausedStillKeepsTheBeatOfTheOthers() {
        var time = new VirtualTime();
        List<Long> steady = new ArrayList<>();
        List<Long> disturbed = new ArrayList<>();
        new VirtualLoop(time).atEveryBeat(PERIOD, 0.25, () -> steady.add(time.nanos()));
        time.pass(Duration.ofMillis(137));
        var loop = new VirtualLoop(time);
        loop.atEveryBeat(PERIOD, 0.25, () -> disturbed.add(time.nanos()));
        loop.freeze();
        time.pass(Duration.ofMillis(555));
        loop.thaw();
        time.pass(PERIOD.multipliedBy(3));

        assertThat(disturbed).as("one late beat, and none made up").hasSize(4);
        assertThat(steady).containsAll(disturbed.subList(1, 4));
    }
}
