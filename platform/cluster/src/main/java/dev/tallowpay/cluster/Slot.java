package dev.tallowpay.cluster;

import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's place in the cluster, whether or not a process fills it.
 *
 * @param index the position within its tier, from 0
 * @param linkPort the port on its host's address that other nodes dial
 * @param publicUrl the HTTP API; only gateways have one
 * @param spare whether {@code up} leaves it stopped
 */
public record Slot(
        Tier tier,
        int index,
        Host host,
        int linkPort,
        URI adminUrl,
        @Nullable URI publicUrl,
        boolean spare) {
    public static final int ZONES = Roster.REPLICAS;

    public String name() {
        return tier.label() + "-" + index;
    }

    /** The replicas of a group are in three different zones. */
    public int zone() {
        return index % ZONES;
    }

    /** A store node's shard. */
    public int group() {
        return index / Roster.REPLICAS;
    }

    /** A gateway's HTTP API. */
    public URI url() {
        return Objects.requireNonNull(publicUrl, "only gateways have a URL");
    }
}
