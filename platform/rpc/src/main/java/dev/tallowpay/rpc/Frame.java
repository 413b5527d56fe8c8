package dev.tallowpay.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What nodes send each other: a four-byte length, a type byte, and the fields below.
 *
 * <p>Every instant in a frame is on the monotonic clock of the node that accepted the connection,
 * except {@link Ping#sentAt} and its echo. The caller translates, with {@link PeerClock}.
 */
sealed interface Frame {
    void writeTo(ByteBuf out);

    default void writeWithLength(ByteBuf out) {
        int start = out.writerIndex();
        writeTo(out.writeInt(0));
        out.setInt(start, out.writerIndex() - start - Integer.BYTES);
    }

    /** Reads one whole frame, without its length. Throws if it is malformed. */
    static Frame readFrom(ByteBuf in) {
        byte type = in.readByte();
        return switch (type) {
            case Hello.TYPE -> new Hello(in.readInt(), Tier.values()[in.readByte()], in.readInt(), rest(in));
            case Proof.TYPE -> new Proof(ByteBufUtil.getBytes(in.readSlice(Handshake.NONCE_BYTES)), rest(in));
            case Ping.TYPE -> new Ping(in.readLong());
            case Pong.TYPE -> new Pong(in.readLong(), in.readLong(), Standing.values()[in.readByte()]);
            case Notice.TYPE -> new Notice(Standing.values()[in.readByte()]);
            case Request.TYPE -> Request.read(in);
            case Response.TYPE -> Response.read(in);
            case Message.TYPE -> new Message(rest(in));
            case Command.TYPE -> new Command(List.of(new String(rest(in), UTF_8).split("\n", -1)));
            case Result.TYPE -> new Result(in.readBoolean(), rest(in));
            default -> throw new IllegalArgumentException("unknown frame type " + type);
        };
    }

    private static byte[] rest(ByteBuf in) {
        return ByteBufUtil.getBytes(in);
    }

    record Hello(int version, Tier tier, int index, byte[] nonce) implements Frame {
        static final byte TYPE = 1;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE)
                    .writeInt(version)
                    .writeByte(tier.ordinal())
                    .writeInt(index)
                    .writeBytes(nonce);
        }
    }

    record Proof(byte[] nonce, byte[] signatures) implements Frame {
        static final byte TYPE = 2;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeBytes(nonce).writeBytes(signatures);
        }
    }

    record Ping(long sentAt) implements Frame {
        static final byte TYPE = 3;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeLong(sentAt);
        }
    }

    record Pong(long pingSentAt, long sentAt, Standing standing) implements Frame {
        static final byte TYPE = 4;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeLong(pingSentAt).writeLong(sentAt).writeByte(standing.ordinal());
        }
    }

    /** The callee's standing has changed. */
    record Notice(Standing standing) implements Frame {
        static final byte TYPE = 5;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeByte(standing.ordinal());
        }
    }

    /** A call. It would be read at {@code dueAt} if nothing were queued ahead of it. */
    record Request(
            int id,
            Flow flow,
            boolean retry,
            boolean probe,
            int shard,
            Trace trace,
            long deadline,
            long refuseBy,
            long dueAt,
            byte[] body)
            implements Frame {
        static final byte TYPE = 6;
        private static final Flow[] FLOWS = Flow.values();

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE)
                    .writeInt(id)
                    .writeByte(flow.ordinal())
                    .writeBoolean(retry)
                    .writeBoolean(probe);
            out.writeShort(shard).writeLong(trace.high()).writeLong(trace.low());
            out.writeLong(deadline).writeLong(refuseBy).writeLong(dueAt).writeBytes(body);
        }

        private static Request read(ByteBuf in) {
            return new Request(
                    in.readInt(),
                    FLOWS[in.readByte()],
                    in.readBoolean(),
                    in.readBoolean(),
                    in.readShort(),
                    new Trace(in.readLong(), in.readLong()),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    rest(in));
        }
    }

    record Response(int id, long receivedAt, long sentAt, long queuedNanos, float retryShare, Reply reply)
            implements Frame {
        static final byte TYPE = 7;
        private static final byte ANSWER = 0;
        private static final byte REFUSED = 1;
        private static final byte UNKNOWN = 2;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeInt(id).writeLong(receivedAt).writeLong(sentAt);
            out.writeInt((int) Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMicros(queuedNanos)))
                    .writeFloat(retryShare);
            switch (reply) {
                case Reply.Answer(byte[] body) -> out.writeByte(ANSWER).writeBytes(body);
                case Reply.Refused(Cause cause) -> out.writeByte(REFUSED).writeByte(cause.ordinal());
                case Reply.Unknown(Cause cause) -> out.writeByte(UNKNOWN).writeByte(cause.ordinal());
            }
        }

        private static Response read(ByteBuf in) {
            return new Response(
                    in.readInt(),
                    in.readLong(),
                    in.readLong(),
                    TimeUnit.MICROSECONDS.toNanos(in.readInt()),
                    in.readFloat(),
                    switch (in.readByte()) {
                        case ANSWER -> new Reply.Answer(rest(in));
                        case REFUSED -> new Reply.Refused(Cause.values()[in.readByte()]);
                        case UNKNOWN -> new Reply.Unknown(Cause.values()[in.readByte()]);
                        default -> throw new IllegalArgumentException("unknown kind of reply");
                    });
        }
    }

    record Message(byte[] body) implements Frame {
        static final byte TYPE = 8;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeBytes(body);
        }
    }

    /** For the node's {@link Console}. */
    record Command(List<String> words) implements Frame {
        static final byte TYPE = 9;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeCharSequence(String.join("\n", words), UTF_8);
        }
    }

    /** The answer to a command, or why it was not done. */
    record Result(boolean done, byte[] body) implements Frame {
        static final byte TYPE = 10;

        @Override
        public void writeTo(ByteBuf out) {
            out.writeByte(TYPE).writeBoolean(done).writeBytes(body);
        }
    }
}
