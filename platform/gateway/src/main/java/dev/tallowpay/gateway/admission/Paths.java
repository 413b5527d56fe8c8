package dev.tallowpay.gateway.admission;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.PathGroup;
import dev.tallowpay.overload.RetryPath;
import dev.tallowpay.rpc.Flow;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A gateway's paths, each made when it is first used. */
final class Paths {
    private final Clock clock;
    private final double ownShare;
    private final EdgeMetrics metrics;
    private final PathGroup[] groups;
    private final @Nullable RetryPath[][] paths;

    Paths(Clock clock, int shards, int gateways, double ownShare, EdgeMetrics metrics) {
        this.clock = clock;
        this.ownShare = ownShare;
        this.metrics = metrics;
        this.groups = Arrays.stream(Flow.values())
                .map(flow -> new PathGroup(clock, shards, gateways))
                .toArray(PathGroup[]::new);
        this.paths = new RetryPath[Flow.values().length][shards];
    }

    RetryPath of(Flow flow, int shard) {
        RetryPath path = paths[flow.ordinal()][shard];
        if (path == null) {
            path = new RetryPath(clock, groups[flow.ordinal()], ownShare);
            paths[flow.ordinal()][shard] = path;
            metrics.watch(flow, shard, path);
        }
        return path;
    }
}
