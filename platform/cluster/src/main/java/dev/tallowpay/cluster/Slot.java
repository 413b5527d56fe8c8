package dev.tallowpay.cluster;

import dev.tallowpay.node.map.Posting;
import dev.tallowpay.rpc.Roster;
import dev.tallowpay.rpc.Tier;
import java.net.URI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node's place in the cluster, whether or not a process fills it.
 *
 * @param publicUrl the HTTP API; only gateways have one
 */
public record Slot(
        Posting posting, Host host, URI adminUrl, @Nullable URI publicUrl) {
    public static final int ZONES = Roster.REPLICAS;

    public Tier tier() {
        return posting.tier();
    }

    /** The position within its tier, from 0. */
    public int index() {
        return posting.index();
    }

    public String name() {
        return posting.name();
    }

    /** The port on its host's address that other nodes dial. */
    public int linkPort() {
        return posting.ports().link();
    }

    /** Whether {@code up} leaves it stopped. */
    public boolean spare() {
        return posting.spare();
    }

    /** The replicas of a group are in three different zones. */
    public int zone() {
        return index() % ZONES;
    }

    /** A store node's shard. */
    public int group() {
        return posting.group();
    }

    /** A gateway's HTTP API. */
    public URI url() {
        return Objects.requireNonNull(publicUrl, "only gateways have a URL");
    }
}
