package dev.tallowpay.policies.rivals;

import dev.tallowpay.overload.Deadline;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.Loop;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Service;
import java.time.Duration;

/**
 * A rival with timeouts in place of deadlines: the caller stops waiting, and the callee works on. Every frame
 * has room for a deadline, so the caller puts its timeout there, and the callee throws it away.
 */
abstract class TimeoutPolicy extends RivalPolicy {
    private static final Duration NO_DEADLINE = Duration.ofMinutes(2);

    static Service timed(Loop loop, Duration timeout, Service next) {
        return (call, done) -> next.call(
                new Call(call.context().withDeadline(Deadline.after(timeout, loop)), call.shard(), call.body()), done);
    }

    @Override
    public final Service inbound(Node node, Service handler) {
        Service heeding = super.inbound(node, handler);
        Service ignoring = timed(node.loop(), NO_DEADLINE, heeding);
        return (call, done) -> (call.context().flow().live() ? ignoring : heeding).call(call, done);
    }
}
