package dev.tallowpay.rpc;

import com.google.protobuf.Parser;

/**
 * A call that has reached this node.
 *
 * @param shard the shard of the caller whose request this is
 */
public record Call(CallContext context, int shard, byte[] body) {
    public <M> M as(Parser<M> parser) {
        return Trusted.parse(parser, body);
    }
}
