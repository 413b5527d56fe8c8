package dev.tallowpay.node;

import dev.tallowpay.files.RotatingKey;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.node.TokenKeyCheck.Opinion;
import dev.tallowpay.node.TokenKeyCheck.Question;
import dev.tallowpay.rpc.Credentials;
import dev.tallowpay.rpc.Peer;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.RpcNode;
import dev.tallowpay.rpc.Tier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The secrets and terms that make this node one of its cluster. Only a gateway uses the token keys; the other
 * nodes say which ones their host has. */
public final class Membership {
    /** What a cluster's folder has until it knows that all shards have begun. */
    public static final String FOUNDING = "founding";

    /** In a replica's description: the token keys that a gateway may still accept on its word, though it would now object. */
    public static final String LEASED_TOKEN_KEYS = "token.key.leased";

    private final byte[] salt;
    private final SortedMap<String, String> terms;
    private final KeyWatch linkKeys;
    private final KeyWatch tokenKeys;
    private final Path founding;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("keys").daemon().factory());
    private final Peer self;
    private final ReplacedKeys replaced;
    private final TokenKeyWitness witness;
    private final PeerConsoles consoles;
    private final TokenKeyCheck check;
    private final GrantedLeases leases = new GrantedLeases(System::nanoTime);
    private volatile Supplier<Roster> rosters;
    private volatile boolean founded;

    Membership(NodeConfig config, Peer self, Roster roster) throws IOException {
        salt = Files.readAllBytes(config.salt());
        terms = Terms.of(config.openingCredit(), roster.slots().foundingShards(), salt);
        linkKeys = new KeyWatch(new RotatingKey(config.linkSecret()), List::of);
        replaced = new ReplacedKeys(config.tokenKey());
        tokenKeys = new KeyWatch(new RotatingKey(config.tokenKey()), replaced::read);
        founding = config.linkSecret().resolveSibling(FOUNDING);
        this.self = self;
        rosters = () -> roster;
        witness = new TokenKeyWitness(config.tokenKey(), tokenKeys::prints, this::hostHasGateway, thread);
        consoles = new PeerConsoles(self, linkKeys, config.tls());
        check = new TokenKeyCheck(() -> rosters.get(), consoles);
    }

    /** For the hashes that nodes compare, and that callers must not predict. It is never rotated. */
    byte[] salt() {
        return salt;
    }

    Credentials credentials() {
        return new Credentials(linkKeys.get(), terms.toString());
    }

    PeerConsoles consoles() {
        return consoles;
    }

    TokenKeys tokenKeys() {
        return new TokenKeys(tokenKeys, check::passed, salt);
    }

    /** On a thread of its own, because the loop must never wait for a disk. */
    void followRotations(RpcNode rpc) {
        rosters = rpc::roster;
        linkKeys.follow(thread, rpc::holdKeys);
        tokenKeys.follow(thread, _ -> {});
        var _ = thread.scheduleWithFixedDelay(
                () -> founded = founded || !founding.toFile().exists(), 0, 1, TimeUnit.SECONDS);
    }

    /** For a gateway. It ends the process if the store's hosts have another token key. */
    TokenKeyCheck checkTokenKey(BooleanSupplier regular) {
        check.start(self, tokenKeys, replaced, regular);
        return check;
    }

    /** Whether this is a gateway whose {@link TokenKeyCheck} has yet to ask a first group. */
    boolean isAsking() {
        return self.tier() == Tier.GATEWAY && !check.hasAsked();
    }

    /** Whether this is a gateway that refuses every request, because its {@link TokenKeyCheck} has no confirmation that holds. */
    boolean awaitsConfirmation() {
        return self.tier() == Tier.GATEWAY && !check.passed();
    }

    /** The console's command. With more words it is a gateway's {@link TokenKeyCheck}. */
    CompletableFuture<byte[]> answer(List<String> words) {
        if (words.isEmpty()) {
            return CompletableFuture.completedFuture(JsonLine.of(describe()));
        }
        Question question = Question.of(words);
        return self.tier() == Tier.STORE
                ? opinionOn(question).thenApply(Opinion::bytes)
                : check.relay(question).thenApply(Opinion::bytes);
    }

    /** The console's command for this host's {@link ReplacedKeys}. */
    CompletableFuture<byte[]> replacedTokenKeys() {
        return CompletableFuture.supplyAsync(() -> JsonLine.of(Map.of("replaced", replaced.read())), thread);
    }

    private CompletableFuture<Opinion> opinionOn(Question question) {
        if (witness.admits(question.keys())) {
            leases.grant(question.keys());
        } else if (!witness.isBehind(question.replaced())) {
            return CompletableFuture.completedFuture(Opinion.ANOTHER);
        }
        String outgoing = question.keys().outgoing();
        return outgoing.isEmpty() || tokenKeys.prints().accepted().contains(outgoing)
                ? CompletableFuture.completedFuture(Opinion.SAME)
                : CompletableFuture.supplyAsync(
                        () -> replaced.read().contains(outgoing) ? Opinion.RETIRED : Opinion.SAME, thread);
    }

    /** What an operator's command compares with its own folder. */
    private Map<String, Object> describe() {
        KeyPrints token = tokenKeys.prints();
        return Map.of(
                "terms",
                terms,
                "founded",
                founded,
                "link.key",
                String.join(" ", linkKeys.prints().accepted()),
                "token.key",
                String.join(" ", token.accepted()),
                "token.key.previous",
                token.outgoing(),
                LEASED_TOKEN_KEYS,
                String.join(" ", leases.outlived(witness::admits)),
                "token.key.in_doubt",
                !witness.vouches());
    }

    private boolean hostHasGateway() {
        return rosters.get().tier(Tier.GATEWAY).stream().anyMatch(self::sharesMachineWith);
    }
}
