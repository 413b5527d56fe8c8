package dev.tallowpay.cluster.layout;

import dev.tallowpay.cluster.topology.Host;
import dev.tallowpay.rpc.Tier;
import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's place in one of the four tiers, whether or not a process fills it.
 *
 * @param index the position within its tier, from 0
 * @param zone from 0. It is its host's, unless its tier has too few hosts to keep three zones apart
 * @param group a store replica's shard; {@link #NO_GROUP} for any other node
 * @param folder of a store node's data, within the cluster's folder
 * @param publicUrl the HTTP API; only gateways have one
 */
public record Slot(
        int id,
        Tier tier,
        int index,
        Host host,
        int zone,
        boolean spare,
        int group,
        String folder,
        int linkPort,
        URI adminUrl,
        @Nullable URI publicUrl)
        implements Daemon {
    public static final int NO_GROUP = -1;

    @Override
    public String name() {
        return tier.label() + "-" + index;
    }

    @Override
    public String kind() {
        return tier.label();
    }

    /** A spare of the store runs idle. Other spares run only when started by name. */
    public boolean startsWithCluster() {
        return !spare || tier == Tier.STORE;
    }

    public boolean isReplica() {
        return group != NO_GROUP;
    }

    /** A gateway's HTTP API. */
    public URI url() {
        return Objects.requireNonNull(publicUrl, "only gateways have a URL");
    }
}
