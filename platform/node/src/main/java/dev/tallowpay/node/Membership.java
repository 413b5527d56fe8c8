package dev.tallowpay.node;

import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.rpc.Credentials;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The secrets and terms that make this node one of its cluster. Only a gateway holds token keys. */
final class Membership {
    private final byte[] salt;
    private final SortedMap<String, String> terms;
    private final KeyWatch linkKeys;
    private final @Nullable KeyWatch tokenKeys;

    Membership(NodeConfig config, Roster roster) throws IOException {
        salt = Files.readAllBytes(config.salt());
        terms = Terms.of(config.openingCredit(), roster.slots().foundingShards(), salt);
        linkKeys = new KeyWatch(new RotatingKey(config.linkSecret()));
        tokenKeys = config.tier() == Tier.GATEWAY ? new KeyWatch(new RotatingKey(config.tokenKey())) : null;
    }

    /** For the hashes that nodes compare, and that callers must not predict. It is never rotated. */
    byte[] salt() {
        return salt;
    }

    Credentials credentials() {
        return new Credentials(linkKeys.get(), terms.toString());
    }

    Supplier<List<byte[]>> tokenKeys() {
        return Objects.requireNonNull(tokenKeys);
    }

    /** On a thread of its own, because the loop must never wait for a disk. */
    void followRotations(RpcNode rpc) {
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("keys").daemon().factory());
        linkKeys.follow(thread, rpc::holdKeys);
        if (tokenKeys != null) {
            tokenKeys.follow(thread, _ -> {});
        }
    }

    /** What an operator's command compares with its own folder. */
    Map<String, Object> describe() {
        Map<String, Object> facts = new HashMap<>();
        facts.put("terms", terms);
        facts.put("link.key", String.join(" ", linkKeys.fingerprints()));
        if (tokenKeys != null) {
            facts.put("token.key", String.join(" ", tokenKeys.fingerprints()));
        }
        return facts;
    }
}
