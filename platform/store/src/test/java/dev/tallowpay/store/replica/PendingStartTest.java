package dev.tallowpay.store.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PendingStartTest {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final Loop loop = (Loop) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, _, arguments) -> timers.add((Runnable) arguments[1]));

    private boolean diskFails = true;

    @Test
    void aStartIsRepeatedUntilTheDiskWorks() {
        Role role = PendingStart.of(loop, this::start);
        timers.remove().run();
        assertThat(role.ready()).isFalse();
        assertThat(role.status()).containsEntry("disk_failing", true);
        assertThat(role.status().get("problem")).asString().contains("Input/output error");

        diskFails = false;
        timers.remove().run();
        assertThat(role.ready()).isTrue();
        assertThat(role.status()).isEmpty();
        assertThat(timers).isEmpty();
    }

    @Test
    void aNodeThatWasStoppedMeanwhileDoesNotStart() {
        Role role = PendingStart.of(loop, this::start);
        role.stop(() -> diskFails = false);
        timers.remove().run();
        assertThat(diskFails).isFalse();
        assertThat(role.ready()).isFalse();
    }

    @Test
    void aFailureThatCannotPassEndsTheStart() {
        assertThatThrownBy(() -> PendingStart.of(loop, () -> {
                    throw new AccessDeniedException("log");
                }))
                .isInstanceOf(UncheckedIOException.class);
    }

    private Role start() throws IOException {
        if (diskFails) {
            throw new IOException("cannot read log: Input/output error");
        }
        return new Role() {
            @Override
            public boolean ready() {
                return true;
            }

            @Override
            public Map<String, Object> status() {
                return Map.of();
            }

            @Override
            public void stop(Runnable stopped) {
                stopped.run();
            }
        };
    }
}
