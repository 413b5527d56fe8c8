package dev.tallowpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.rpc.ConsoleClient;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a gateway from serving with a token key that is not the cluster's. The cluster's is the one that the hosts of two
 * replicas of a store group have, since no write is made without two. A gateway does not wait for a store that is down,
 * for it has callers to refuse meanwhile; it asks until it has heard.
 */
final class TokenKeyCheck {
    private static final Duration PATIENCE = Duration.ofMillis(500);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int MAJORITY = Roster.REPLICAS / 2 + 1;
    private static final int EXIT_BAD_INPUT = 2;
    private static final String ANOTHER_KEY = "another key";

    enum Opinion {
        SAME,
        ANOTHER,
        NONE
    }

    private final CompletableFuture<Boolean> asked = new CompletableFuture<>();

    private TokenKeyCheck() {}

    static TokenKeyCheck start(
            RpcNode rpc, Supplier<KeyPrints> own, Supplier<List<byte[]>> linkKeys, NodeConfig.@Nullable Tls tls) {
        TokenKeyCheck check = new TokenKeyCheck();
        if (rpc.roster().tier(Tier.STORE).stream().allMatch(rpc.self()::sharesMachineWith)) {
            check.asked.complete(true);
        } else {
            Thread.ofPlatform().name("token-key").daemon().start(() -> {
                SSLContext links = tls == null ? null : context(tls);
                check.run(rpc::roster, replica -> ask(replica, own.get(), linkKeys.get(), links));
            });
        }
        return check;
    }

    /** Returns once one group has been asked, whether or not it answered. */
    void awaitFirstAnswer() {
        asked.join();
    }

    /** A replica's side. */
    static byte[] judge(List<String> question, KeyPrints own) {
        KeyPrints gateway = new KeyPrints(question.getFirst(), question.subList(1, question.size()), "");
        return (gateway.fit(own.accepted(), own.outgoing()) ? "" : ANOTHER_KEY).getBytes(UTF_8);
    }

    static Opinion ofGroup(List<Opinion> replicas) {
        return Stream.of(Opinion.SAME, Opinion.ANOTHER)
                .filter(opinion -> Collections.frequency(replicas, opinion) >= MAJORITY)
                .findAny()
                .orElse(Opinion.NONE);
    }

    private void run(Supplier<Roster> rosters, Function<Peer, Opinion> ask) {
        for (int turn = 0; ; turn++) {
            Roster roster = rosters.get();
            int group = turn % roster.shards();
            Opinion opinion = ofGroup(roster.replicas(group).stream()
                    .gather(Gatherers.mapConcurrent(Roster.REPLICAS, ask))
                    .toList());
            if (opinion == Opinion.ANOTHER) {
                System.getLogger(TokenKeyCheck.class.getName())
                        .log(
                                Level.ERROR,
                                "the hosts of store group " + group
                                        + " have another token.key; all hosts need the same token.key files");
                // Draining would go on taking this key's tokens.
                Runtime.getRuntime().halt(EXIT_BAD_INPUT);
            }
            asked.complete(true);
            if (opinion == Opinion.SAME) {
                return;
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private static Opinion ask(Peer replica, KeyPrints own, List<byte[]> linkKeys, @Nullable SSLContext tls) {
        String[] words = Stream.concat(Stream.of("membership", own.current()), own.accepted().stream())
                .toArray(String[]::new);
        try (ConsoleClient console = ConsoleClient.connect(replica, linkKeys, tls, PATIENCE)) {
            return new String(console.ask(words), UTF_8).equals(ANOTHER_KEY) ? Opinion.ANOTHER : Opinion.SAME;
        } catch (IOException silent) {
            return Opinion.NONE;
        }
    }

    private static SSLContext context(NodeConfig.Tls tls) {
        try {
            return TlsContexts.console(tls.authority(), tls.link());
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
