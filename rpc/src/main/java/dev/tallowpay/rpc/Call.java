package dev.tallowpay.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/**
 * A call that has reached this node.
 *
 * @param shard the shard of the caller whose request this is
 */
public record Call(CallContext context, int shard, byte[] body) {
    /** Parses the body. Peers are authenticated, so a malformed one is a bug. */
    public <M> M as(Parser<M> parser) {
        try {
            return parser.parseFrom(body);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("malformed call", e);
        }
    }
}
