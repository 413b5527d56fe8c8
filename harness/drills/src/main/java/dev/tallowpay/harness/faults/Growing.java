package dev.tallowpay.harness.faults;

import dev.tallowpay.cluster.change.Reshaping;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Adds store groups as {@code apply} does. It ends when the slots are even, and is void if that takes longer than it may. */
final class Growing {
    private Growing() {}

    static Evidence grow(Fleet fleet, int groups, Lifetime lifetime, Consumer<String> notes)
            throws InterruptedException {
        Reshaping reshaping =
                new Reshaping(fleet.cluster(), fleet.cluster().topology().withShards(groups), notes);
        FutureTask<Boolean> done = new FutureTask<>(reshaping::run, true);
        Thread.ofPlatform().name("apply").daemon().start(done);
        try {
            return new Evidence(
                    done.get(lifetime.remaining().toMillis(), TimeUnit.MILLISECONDS),
                    "the store has %d groups".formatted(groups));
        } catch (ExecutionException | TimeoutException e) {
            done.cancel(true);
            return new Evidence(false, "the growth did not end: " + e);
        }
    }
}
