package dev.tallowpay.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** How a call ended. */
public sealed interface Reply {
    /** The callee's answer. Business outcomes, declines included, are answers. */
    record Answer(byte[] body) implements Reply {
        public static Answer of(MessageLite message) {
            return new Answer(message.toByteArray());
        }

        public <M> M as(Parser<M> parser) {
            return Trusted.parse(parser, body);
        }
    }

    /** This attempt did nothing and never will. */
    record Refused(Cause cause) implements Reply {}

    /** This attempt was sent on, and may have taken effect, or may yet. */
    record Unknown(Cause cause) implements Reply {}
}
