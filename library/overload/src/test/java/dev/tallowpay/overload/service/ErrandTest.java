package dev.tallowpay.overload.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ErrandTest {
    @Test
    void aCarriedTaskHasTheErrandOfItsSubmitterAndLeavesNoneBehind() {
        var errand = new Errand(() -> 0, null, false, false);
        List<Runnable> queue = new ArrayList<>();
        List<@Nullable Errand> seen = new ArrayList<>();
        Executor executor = Errand.carrying(queue::add);

        errand.run(() -> executor.execute(() -> seen.add(Errand.current())));
        executor.execute(() -> seen.add(Errand.current()));
        queue.forEach(Runnable::run);

        assertThat(seen).containsExactly(errand, null);
    }
}
