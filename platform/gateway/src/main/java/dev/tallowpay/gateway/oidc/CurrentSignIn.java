package dev.tallowpay.gateway.oidc;

import dev.tallowpay.rpc.Loop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link SignIn} for the issuers that are accepted now. Each starts with an empty cache, so a removed issuer's tokens end at once. */
public final class CurrentSignIn {
    private final PrometheusRegistry metrics;
    private volatile @Nullable SignIn current;

    public CurrentSignIn(PrometheusRegistry metrics) {
        this.metrics = metrics;
    }

    /** Null accepts no provider's tokens. Call from one thread. */
    public void use(@Nullable SignIn next) {
        Optional.ofNullable(current).ifPresent(last -> last.giveWayTo(next, metrics));
        if (next != null) {
            next.register(metrics);
        }
        current = next;
    }

    /** For use on that loop. */
    public Supplier<@Nullable ProviderTokens> on(Loop loop) {
        return new Supplier<@Nullable ProviderTokens>() {
            private @Nullable SignIn followed;
            private @Nullable ProviderTokens tokens;

            @Override
            public @Nullable ProviderTokens get() {
                SignIn now = current;
                if (!Objects.equals(now, followed)) {
                    followed = now;
                    tokens = now == null ? null : now.on(loop);
                }
                return tokens;
            }
        };
    }
}
