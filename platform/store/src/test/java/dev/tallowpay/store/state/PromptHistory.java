package dev.tallowpay.store.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tallowpay.store.api.Placement;
import dev.tallowpay.store.history.History;
import dev.tallowpay.store.history.HistoryExport;
import dev.tallowpay.store.history.SectionSource;
import dev.tallowpay.store.moves.ShardId;
import dev.tallowpay.store.table.MemoryBudget;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** The real history, but each seal and each piece of an export is waited for. So a simulation depends on its seed alone. */
public final class PromptHistory {
    static final Histories HISTORIES = (folder, saved, budget) -> around(Histories.LOCAL.open(folder, saved, budget));

    private PromptHistory() {}

    /** Opens a state machine that has such a history. */
    public static StateMachine openState(Path folder, int shard, int foundingShards, SectionSource archive)
            throws IOException {
        Histories with =
                (files, saved, budget) -> around(Histories.with(archive).open(files, saved, budget));
        return openState(folder, shard, foundingShards, with);
    }

    static StateMachine openState(Path folder, int shard, int foundingShards, Histories histories) throws IOException {
        StateMachine state = new RocksStateMachine(
                folder,
                new ShardId(shard, new Placement(foundingShards)),
                MemoryBudget.forHeap(256 << 20),
                histories,
                new PrometheusRegistry());
        state.reopen();
        return state;
    }

    static History around(History history) {
        return proxy(History.class, (_, method, arguments) -> {
            Object result = call(history, method, arguments);
            while (method.getName().equals("seal") && history.searchableBefore() <= (long) arguments[0]) {
                LockSupport.parkNanos(100_000);
            }
            return result instanceof HistoryExport export ? around(export) : result;
        });
    }

    private static HistoryExport around(HistoryExport export) {
        return proxy(HistoryExport.class, (_, method, arguments) -> {
            Object result = call(export, method, arguments);
            while (ByteString.EMPTY.equals(result) && !export.isCaughtUp() && !export.hasFailed()) {
                LockSupport.parkNanos(100_000);
                result = export.next();
            }
            return result;
        });
    }

    static <T> T proxy(Class<T> type, InvocationHandler calls) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
    }

    static Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
        }
    }
}
