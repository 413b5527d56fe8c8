package dev.tallowpay.node;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A node's side of the {@link TokenKeyCheck}: what its host knows of the cluster's token key. Use on the loop only. */
final class TokenKeyWitness {
    private final Path tokenKey;
    private final Supplier<KeyPrints> host;
    private final BooleanSupplier hasGateway;
    private final Executor disk;
    private Optional<TokenKeyStanding> recorded;

    TokenKeyWitness(Path tokenKey, Supplier<KeyPrints> host, BooleanSupplier hasGateway, Executor disk)
            throws IOException {
        this.tokenKey = tokenKey;
        this.host = host;
        this.hasGateway = hasGateway;
        this.disk = disk;
        this.recorded = TokenKeyStanding.read(tokenKey);
    }

    boolean admits(KeyPrints gateway) {
        return standing().orElseGet(() -> believe(gateway)).admits(gateway, host.get());
    }

    /** Whether a rotation that this host was silent for has replaced its key, so that it has no ground to object. */
    boolean isBehind(List<String> replaced) {
        return vouches() && replaced.contains(host.get().current());
    }

    /** Whether the host's keys are known to have been kept up with the gateways'. */
    boolean vouches() {
        return standing().filter(standing -> standing.vouchesFor(host.get())).isPresent();
    }

    private Optional<TokenKeyStanding> standing() {
        return recorded.or(() -> Optional.of(TokenKeyStanding.SHARED).filter(_ -> hasGateway.getAsBoolean()));
    }

    private TokenKeyStanding believe(KeyPrints gateway) {
        TokenKeyStanding first = new TokenKeyStanding(
                host.get().current(),
                gateway.accepted().stream()
                        .filter(key -> !key.equals(gateway.outgoing()))
                        .toList());
        recorded = Optional.of(first);
        disk.execute(() -> {
            try {
                // Another replica of this host may have heard a gateway long before.
                if (TokenKeyStanding.read(tokenKey).isEmpty()) {
                    first.write(tokenKey);
                }
            } catch (IOException e) {
                System.getLogger(TokenKeyWitness.class.getName())
                        .log(Level.WARNING, "cannot note the gateways' token key: {0}", e.toString());
            }
        });
        return first;
    }
}
