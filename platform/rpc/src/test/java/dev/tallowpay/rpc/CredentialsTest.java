package dev.tallowpay.rpc;

import static dev.tallowpay.rpc.TestCluster.call;
import static dev.tallowpay.rpc.TestCluster.context;
import static dev.tallowpay.rpc.TestCluster.serve;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CredentialsTest {
    private static final byte[] OLD = "o".repeat(32).getBytes(UTF_8);
    private static final byte[] NEW = "n".repeat(32).getBytes(UTF_8);

    private final TestCluster cluster = new TestCluster();
    private final CompletableFuture<Consumer<Reply>> taken = new CompletableFuture<>();

    /** A call that the callee has taken, and answers when the test says. */
    private record Held(CompletableFuture<Reply> reply, Consumer<Reply> answer) {}

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void oneKeyInCommonIsEnough() {
        serve(start(Tier.PRICING, "", NEW, OLD), this::holdOrEcho);
        awaitAnswer(start(Tier.GATEWAY, "", OLD));
    }

    @Test
    void nodesWithOtherTermsDoNotLink() {
        serve(start(Tier.PRICING, "credit=5", OLD), this::holdOrEcho);
        assertThat(call(start(Tier.GATEWAY, "credit=6", OLD))).isEqualTo(new Reply.Refused(Cause.UNAVAILABLE));
    }

    @Test
    void aCallInFlightOutlivesTheKeyThatOpenedItsLink() throws IOException {
        RpcNode pricing = serve(start(Tier.PRICING, "", OLD), this::holdOrEcho);
        RpcNode gateway = start(Tier.GATEWAY, "", OLD);
        pricing.holdKeys(List.of(NEW, OLD));
        awaitAnswer(gateway);
        gateway.holdKeys(List.of(NEW, OLD));
        Held held = hold(gateway);

        pricing.holdKeys(List.of(NEW));
        gateway.holdKeys(List.of(NEW));
        pricing.loop().execute(() -> held.answer().accept(new Reply.Answer(new byte[0])));

        assertThat(held.reply().join()).isInstanceOf(Reply.Answer.class);
        assertThatThrownBy(() -> connect(pricing, OLD)).isInstanceOf(ConsoleClient.StrangerException.class);
        connect(pricing, NEW).close();
    }

    @Test
    void retiringAKeyDropsWhoeverHasProvedNoOther() {
        RpcNode pricing = serve(start(Tier.PRICING, "", NEW, OLD), this::holdOrEcho);
        RpcNode gateway = start(Tier.GATEWAY, "", OLD);
        awaitAnswer(gateway);
        Held held = hold(gateway);

        pricing.holdKeys(List.of(NEW));

        assertThat(held.reply().join()).isEqualTo(new Reply.Unknown(Cause.UNAVAILABLE));
    }

    @Test
    void anOperatorNeedsTheKeyButNotTheTermsAndABadCommandHarmsNothing() throws IOException {
        RpcNode node = start(Tier.PRICING, "credit=5", OLD);
        node.onCommand(words -> CompletableFuture.completedFuture(new byte[Integer.parseInt(words.get(1))]));

        try (ConsoleClient console = connect(node, OLD)) {
            assertThatThrownBy(() -> console.ask("zeros", "many")).hasMessageContaining("many");
            assertThat(console.ask("zeros", "1000000")).hasSize(1_000_000);
        }
    }

    private RpcNode start(Tier tier, String terms, byte[]... keys) {
        return cluster.start(tier, 0, new Credentials(List.of(keys), terms), 0.1);
    }

    private static ConsoleClient connect(RpcNode node, byte[] key) throws IOException {
        return ConsoleClient.connect(node.self(), List.of(key), null, Duration.ofSeconds(30));
    }

    private static void awaitAnswer(RpcNode caller) {
        while (!(call(caller) instanceof Reply.Answer)) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
        }
    }

    private void holdOrEcho(Call call, Consumer<Reply> done) {
        if (call.body().length > 0) {
            taken.complete(done);
        } else {
            done.accept(new Reply.Answer(call.body()));
        }
    }

    private Held hold(RpcNode caller) {
        var reply = CompletableFuture.supplyAsync(
                () -> call(caller, context(caller, Duration.ofSeconds(25)), new byte[1]), Thread::startVirtualThread);
        return new Held(reply, taken.join());
    }
}
