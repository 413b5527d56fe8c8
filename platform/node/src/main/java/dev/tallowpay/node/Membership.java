package dev.tallowpay.node;

import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.rpc.Credentials;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The secrets and terms that make this node one of its cluster. Only a gateway uses the token keys; the other
 * nodes say which ones their host has. */
public final class Membership {
    /** What a cluster's folder has until it knows that all shards have begun. */
    public static final String FOUNDING = "founding";

    private final byte[] salt;
    private final SortedMap<String, String> terms;
    private final KeyWatch linkKeys;
    private final KeyWatch tokenKeys;
    private final Path founding;
    private volatile boolean founded;

    Membership(NodeConfig config, Roster roster) throws IOException {
        salt = Files.readAllBytes(config.salt());
        terms = Terms.of(config.openingCredit(), roster.slots().foundingShards(), salt);
        linkKeys = new KeyWatch(new RotatingKey(config.linkSecret()));
        tokenKeys = new KeyWatch(new RotatingKey(config.tokenKey()));
        founding = config.linkSecret().resolveSibling(FOUNDING);
    }

    /** For the hashes that nodes compare, and that callers must not predict. It is never rotated. */
    byte[] salt() {
        return salt;
    }

    Credentials credentials() {
        return new Credentials(linkKeys.get(), terms.toString());
    }

    Supplier<List<byte[]>> tokenKeys() {
        return tokenKeys;
    }

    /** On a thread of its own, because the loop must never wait for a disk. */
    void followRotations(RpcNode rpc) {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("keys").daemon().factory());
        linkKeys.follow(thread, rpc::holdKeys);
        tokenKeys.follow(thread, _ -> {});
        var _ = thread.scheduleWithFixedDelay(
                () -> founded = founded || !founding.toFile().exists(), 0, 1, TimeUnit.SECONDS);
    }

    /** For a gateway. It ends the process if the store's hosts have another token key. */
    TokenKeyCheck checkTokenKey(RpcNode rpc, NodeConfig.@Nullable Tls tls) {
        return TokenKeyCheck.start(rpc, tokenKeys::prints, linkKeys, tls);
    }

    /** The console's command. With more words it is a gateway's {@link TokenKeyCheck}. */
    byte[] answer(List<String> words) {
        return words.isEmpty() ? JsonLine.of(describe()) : TokenKeyCheck.judge(words, tokenKeys.prints());
    }

    /** What an operator's command compares with its own folder. */
    private Map<String, Object> describe() {
        KeyPrints token = tokenKeys.prints();
        return Map.of(
                "terms", terms,
                "founded", founded,
                "link.key", String.join(" ", linkKeys.prints().accepted()),
                "token.key", String.join(" ", token.accepted()),
                "token.key.previous", token.outgoing());
    }
}
