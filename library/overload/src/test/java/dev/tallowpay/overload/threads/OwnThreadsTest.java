package dev.tallowpay.overload.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class OwnThreadsTest {
    private static final ThreadLocal<String> SIGNED_IN = new InheritableThreadLocal<>();

    @Test
    void aSharedThreadKeepsNoThreadLocalOfTheCallerThatCausedIt() throws Exception {
        SIGNED_IN.set("ann");
        try {
            assertThat(onANewThread(SIGNED_IN::get)).isNull();
        } finally {
            SIGNED_IN.remove();
        }
    }

    @Test
    void itStillFindsTheApplicationsClasses() throws Exception {
        ClassLoader usual = Thread.currentThread().getContextClassLoader();
        ClassLoader applications = new ClassLoader(usual) {};
        Thread.currentThread().setContextClassLoader(applications);
        try {
            assertThat(onANewThread(() -> Thread.currentThread().getContextClassLoader()))
                    .isSameAs(applications);
        } finally {
            Thread.currentThread().setContextClassLoader(usual);
        }
    }

    private static Object onANewThread(Callable<Object> read) throws Exception {
        var task = new FutureTask<>(read);
        new OwnThreads("shared").newThread(task).start();
        return task.get();
    }
}
