package dev.tallowpay.policies;

import dev.tallowpay.control.node.StoreReplica;
import dev.tallowpay.control.wire.Confirmation;
import dev.tallowpay.gateway.admission.Edge;
import dev.tallowpay.gateway.admission.EdgeSettings;
import dev.tallowpay.node.Assembly;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.policies.broken.BrokenEdges;
import dev.tallowpay.policies.broken.InnerRetry;
import dev.tallowpay.policies.broken.NoKeyCheck;
import dev.tallowpay.policies.broken.RelativeDeadlines;
import dev.tallowpay.policies.broken.StockTimer;
import dev.tallowpay.policies.broken.UnsyncedDisk;
import dev.tallowpay.policies.record.LimitSampler;
import dev.tallowpay.policies.record.WallClockWatch;
import dev.tallowpay.policies.record.WorkRecorder;
import dev.tallowpay.policies.rivals.NaivePolicy;
import dev.tallowpay.policies.rivals.NetflixPolicy;
import dev.tallowpay.policies.rivals.OpenEdge;
import dev.tallowpay.policies.rivals.Resilience4jPolicy;
import dev.tallowpay.policies.rivals.RetryBudgetPolicy;
import dev.tallowpay.policies.rivals.WaitingPolicy;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Policy;
import dev.tallowpay.rpc.WorkObserver;
import dev.tallowpay.store.replica.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;

/** Puts together the node that a policy's name stands for. Whatever is not replaced here is the product. */
final class HarnessAssembly implements Assembly {
    private final HarnessSettings settings;

    HarnessAssembly(HarnessSettings settings) {
        this.settings = settings;
    }

    @Override
    public Assembly forRehearsal(Path folder) {
        return new HarnessAssembly(new HarnessSettings(settings.policy(), settings.clock(), folder.resolve("records")));
    }

    @Override
    public Policy policy() {
        return switch (settings.policy()) {
            case NAIVE -> new NaivePolicy();
            case RESILIENCE4J -> Resilience4jPolicy.tuned();
            case RESILIENCE4J_DEFAULTS -> Resilience4jPolicy.defaults();
            case NETFLIX, NETFLIX_SPREAD -> NetflixPolicy.aimd();
            case NETFLIX_GRADIENT -> NetflixPolicy.gradient();
            case NETFLIX_DEFAULTS -> NetflixPolicy.defaults();
            case WAITING -> new WaitingPolicy();
            case RETRY_BUDGET -> new RetryBudgetPolicy();
            case BROKEN_NO_KEY_CHECK -> new NoKeyCheck();
            case BROKEN_STOCK_TIMER -> new StockTimer();
            case BROKEN_INNER_RETRY -> new InnerRetry();
            case BROKEN_RELATIVE_DEADLINES -> new RelativeDeadlines();
            case COORDINATED, BROKEN_ACK_BEFORE_SYNC, BROKEN_TIMEOUT_REFUSED, BROKEN_SLOW_BREAKER ->
                Assembly.super.policy();
        };
    }

    @Override
    public Edge edge(Node node, EdgeSettings edge) {
        if (settings.policy().isRival()) {
            return new OpenEdge(node);
        }
        Edge product = Assembly.super.edge(node, edge);
        return switch (settings.policy()) {
            case BROKEN_TIMEOUT_REFUSED -> BrokenEdges.callingTimeoutsRefused(product);
            case BROKEN_SLOW_BREAKER -> BrokenEdges.withSlowBreaker(product, node.loop());
            default -> product;
        };
    }

    @Override
    public StoreSettings store(Path dataDir) {
        StoreSettings product = Assembly.super.store(dataDir);
        // A watermark that outlasted the process would stop the shard before the checker could read what it lacks.
        Path forgotten = dataDir.resolve("watermark-" + ProcessHandle.current().pid());
        return settings.policy() == PolicyName.BROKEN_ACK_BEFORE_SYNC
                ? new StoreSettings(
                        dataDir,
                        forgotten,
                        new UnsyncedDisk(),
                        product.priority(),
                        product.patience(),
                        product.converter(),
                        product.heapBytes())
                : product;
    }

    @Override
    public WorkObserver observer(Peer self) {
        try {
            return new WorkRecorder(settings.recordDir(), self.name(), settings.clock(), Clock.SYSTEM);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Node decorate(Node node) {
        WorkRecorder recorder = (WorkRecorder) node.observer();
        recorder.watchTurns(node.loop()::previousPoll);
        LimitSampler.start(node, recorder);
        WallClockWatch.start(node);
        if (settings.policy() == PolicyName.BROKEN_ACK_BEFORE_SYNC) {
            // Once the replica has started. Its callers would stop the shard as its watermark would.
            node.loop().execute(() -> node.recollections().announce(() -> null));
        }
        return node;
    }

    @Override
    public StoreReplica decorate(StoreReplica replica) {
        if (settings.policy() != PolicyName.BROKEN_ACK_BEFORE_SYNC) {
            return replica;
        }
        // The control group's mark would stop the shard too.
        InvocationHandler withoutMarks = (_, method, arguments) -> arguments != null
                        && arguments[0] instanceof Confirmation confirmation
                ? method.invoke(replica, confirmation.toBuilder().clearMark().build())
                : method.invoke(replica, arguments);
        return (StoreReplica) Proxy.newProxyInstance(
                StoreReplica.class.getClassLoader(), new Class<?>[] {StoreReplica.class}, withoutMarks);
    }
}
