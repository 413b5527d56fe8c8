package dev.tallowpay.node.tier;

import dev.tallowpay.control.wire.ClusterState;
import dev.tallowpay.gateway.GatewayRole;
import dev.tallowpay.gateway.GatewaySettings;
import dev.tallowpay.gateway.api.Api;
import dev.tallowpay.gateway.auth.Access;
import dev.tallowpay.gateway.auth.Issuer;
import dev.tallowpay.gateway.auth.TokenKeys;
import dev.tallowpay.gateway.oidc.SignIn;
import dev.tallowpay.node.config.PendingEdit;
import dev.tallowpay.node.config.SharedSettings;
import dev.tallowpay.rpc.Loop;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps a gateway's issuers, origins and limits those of the view. */
final class GatewayAccess {
    private final Optional<PendingEdit> edit;
    private final Path providerKeys;
    private final Loop loop;
    private Access access;
    private int removals;
    private @Nullable SignIn signIn;

    GatewayAccess(ClusterState view, Optional<PendingEdit> edit, Path providerKeys, Loop loop) {
        this.edit = edit;
        this.providerKeys = providerKeys;
        this.loop = loop;
        access = accessIn(view);
        removals = view.getSpec().getIssuerRemovals();
        signIn = signInFor(access.issuers());
    }

    GatewaySettings firstSettings(InetSocketAddress address, TokenKeys keys, @Nullable SslContext tls) {
        return new GatewaySettings(address, keys, tls, signIn, access.corsOrigins());
    }

    Map<String, Integer> limits() {
        return access.limits();
    }

    boolean requiresOffers() {
        return access.requiresOffers();
    }

    /** Call on the loop. The change is in force when this returns, since the next heartbeat says so. */
    void follow(ClusterState view, GatewayRole gateway) {
        Access next = accessIn(view);
        gateway.limit(next.limits());
        gateway.features().requireOffers(next.requiresOffers());
        if (!next.issuers().equals(access.issuers()) || view.getSpec().getIssuerRemovals() != removals) {
            if (signIn != null) {
                // It answers the requests that wait for it first.
                Thread closing = Thread.ofPlatform().name("access").daemon().unstarted(signIn::close);
                loop.after(Api.MAX_BUDGET, closing::start);
            }
            removals = view.getSpec().getIssuerRemovals();
            signIn = signInFor(next.issuers());
        } else if (next.equals(access)) {
            return;
        }
        access = next;
        gateway.admit(signIn, next.corsOrigins());
    }

    private @Nullable SignIn signInFor(List<Issuer> issuers) {
        return issuers.isEmpty() ? null : new SignIn(issuers, removals, providerKeys, loop, InstantSource.system());
    }

    private Access accessIn(ClusterState view) {
        return edit.map(pending -> pending.narrow(view))
                .orElseGet(() -> SharedSettings.of(view).access());
    }
}
