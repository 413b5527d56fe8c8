package dev.tallowpay.harness.load.http;

import dev.tallowpay.gateway.http2.FrameReader;
import dev.tallowpay.gateway.http2.Frames;
import dev.tallowpay.gateway.http2.HeaderDecoder;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.StandbySetting;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.collection.IntObjectHashMap;
import java.lang.System.Logger.Level;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client's side of one HTTP/2 connection, without Netty's objects for each stream. It holds no buffer while it is idle. */
final class Http2Connection {
    private static final System.Logger LOG = System.getLogger(Http2Connection.class.getName());

    private static final long QUIET_NANOS = 250_000_000;
    private static final long IDLE_NANOS = 2_000_000_000;

    /**
     * More than this, sent to a frozen gateway, might not fit its socket's buffer. The rest would wait on
     * our side and arrive late, which no device with a connection of its own would suffer.
     */
    private static final int MAX_UNHEARD_BYTES = 48 * 1024;

    private static final int FIRST_BUFFER_BYTES = 2 * 1024;
    private static final int FLUSH_BYTES = 16 * 1024;
    private static final int MAX_BODY_BYTES = 8 * 1024;
    private static final int STREAMS_BEFORE_SETTINGS = 1_000;
    private static final int LAST_STREAM = Integer.MAX_VALUE - 2;
    private static final byte[] NO_BODY = {};

    private final Inbox inbox;
    private final Http2Frames frames;
    private final HeaderDecoder decoder = new HeaderDecoder();
    private final Listener listener = new Listener();
    private final IntObjectHashMap<Stream> streams = new IntObjectHashMap<>(2);
    private final ArrayDeque<List<Runnable>> pings = new ArrayDeque<>(0);
    private final ArrayDeque<Consumer<Boolean>> questions = new ArrayDeque<>(0);
    private @Nullable ByteBuf out;
    private ByteBuf in = Unpooled.EMPTY_BUFFER;
    private Inbox.Reading reading = new Inbox.Reading(0, 0);
    private @Nullable Wire wire;
    private int port;
    private boolean leaving;
    private int nextStream = 1;
    private long maxStreams = STREAMS_BEFORE_SETTINGS;
    private long sendWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int receivedBytes;
    private int unheardBytes;
    private long unheardSince;
    private long lastSentAt;

    Http2Connection(URI url, Inbox inbox) {
        this.inbox = inbox;
        frames = new Http2Frames(url);
    }

    boolean open() {
        return wire != null && !leaving;
    }

    int streams() {
        return streams.size();
    }

    int maxStreams() {
        return open() ? Math.clamp(maxStreams, 0, Integer.MAX_VALUE) : 0;
    }

    boolean canSend() {
        return open() && streams.size() < maxStreams && sendWindow >= MAX_BODY_BYTES;
    }

    boolean hasRoom() {
        return canSend() && unheardBytes < MAX_UNHEARD_BYTES;
    }

    /** A connection that is quiet goes at once; one that works is kept a while, for the next burst. */
    void closeIfIdle(long now) {
        if (streams.isEmpty() && (quiet(now) || now - lastSentAt > IDLE_NANOS)) {
            leaving = true;
        }
    }

    /** Whether something was sent a while ago, and nothing at all has come back since. */
    boolean quiet(long now) {
        return open() && unheardBytes > 0 && now - unheardSince > QUIET_NANOS;
    }

    /** Requests that wait behind a gateway must not make its connection seem quiet, or a stall would redial them all. */
    void pingIfNearlyQuiet(long now) {
        if (open() && unheardBytes > 0 && pings.isEmpty() && now - unheardSince > QUIET_NANOS * 2 / 3) {
            ping(List.of(), now);
        }
    }

    void send(Exchange exchange, long now) {
        Stream stream = new Stream(nextStream, exchange);
        nextStream += 2;
        leaving = nextStream >= LAST_STREAM;
        streams.put(stream.id, stream);
        Outgoing request = exchange.depart(port, stream);
        ByteBuf out = out();
        int before = out.writerIndex();
        frames.request(out, stream.id, request);
        sendWindow -= request.body.length();
        expectReply(out.writerIndex() - before, now);
        if (out.readableBytes() >= FLUSH_BYTES) {
            flush(now);
        }
    }

    void ping(List<Runnable> onReply, long now) {
        pings.add(onReply);
        Frames.ping(out(), false, 0);
        expectReply(Http2CodecUtil.FRAME_HEADER_LENGTH + Long.BYTES, now);
    }

    void askForRoom(Consumer<Boolean> onReply, long now) {
        questions.add(onReply);
        ask(RetryPlan.ROOM_SETTING, 1, now);
    }

    void askForNews(int gatewayName, long now) {
        ask(StandbySetting.NAME, gatewayName, now);
    }

    private void ask(char setting, long value, long now) {
        Http2Settings question = new Http2Settings();
        question.put(setting, Long.valueOf(value));
        ByteBuf out = out();
        int before = out.writerIndex();
        Frames.settings(out, question);
        expectReply(out.writerIndex() - before, now);
    }

    private void expectReply(int bytes, long now) {
        if (unheardBytes == 0) {
            unheardSince = now;
        }
        unheardBytes += bytes;
        lastSentAt = now;
    }

    /** Writes what has gathered, and returns whether the connection is still of use. */
    boolean flush(long now) {
        Wire open = wire;
        if (open == null) {
            return false;
        }
        ByteBuf gathered = out;
        if (gathered != null) {
            out = null;
            open.write(gathered);
        }
        if (streams.isEmpty() && leaving) {
            open.close();
        }
        return true;
    }

    /** Takes no more requests, and closes once the last has ended. */
    void leave() {
        leaving = true;
        flushSoon();
    }

    private ByteBuf out() {
        if (out == null) {
            out = ByteBufAllocator.DEFAULT.directBuffer(FIRST_BUFFER_BYTES);
            flushSoon();
        }
        return out;
    }

    private void flushSoon() {
        if (wire != null) {
            wire.flushSoon();
        }
    }

    void opened(Wire onto, int localPort) {
        wire = onto;
        port = localPort;
        Http2Frames.preface(out());
    }

    /** Takes over the buffer. */
    void received(ByteBuf bytes) {
        Inbox.Reading now = inbox.reading();
        inbox.add(now.at(), new Decoding(this, bytes, now));
    }

    /** No lambda: under the generator's compiler flags, one that captures is made by a call into the JVM. */
    private record Decoding(Http2Connection connection, ByteBuf bytes, Inbox.Reading reading) implements Runnable {
        @Override
        public void run() {
            connection.decode(bytes, reading);
        }
    }

    private void decode(ByteBuf bytes, Inbox.Reading of) {
        reading = of;
        // Not at the read: a request sent ahead of our reply to a PING would be taken for part of an old backlog.
        unheardBytes = 0;
        in = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(ByteBufAllocator.DEFAULT, in, bytes);
        try {
            FrameReader.read(in, listener);
        } catch (Http2Exception e) {
            in.skipBytes(in.readableBytes());
            LOG.log(Level.WARNING, "closing a connection", e);
            if (wire != null) {
                wire.close();
            }
        }
        if (wire != null) {
            wire.decoded();
        }
        if (leaving) {
            flushSoon();
        }
        if (in.isReadable()) {
            in.discardSomeReadBytes();
        } else {
            in.release();
            in = Unpooled.EMPTY_BUFFER;
        }
    }

    void closed() {
        wire = null;
        inbox.add(System.nanoTime(), () -> {
            in.release();
            ReferenceCountUtil.release(out);
            out = null;
            List<Stream> cut = List.copyOf(streams.values());
            streams.clear();
            cut.forEach(stream -> stream.exchange.lost());
        });
    }

    private record Cancel(Http2Connection connection, int stream) implements Runnable {
        @Override
        public void run() {
            Frames.reset(connection.out(), stream, Http2Error.CANCEL);
        }
    }

    private final class Stream implements Runnable {
        final int id;
        final Exchange exchange;

        Answer.@Nullable Fields fields;

        byte[] body = NO_BODY;

        Stream(int id, Exchange exchange) {
            this.id = id;
            this.exchange = exchange;
        }

        /** Abandons the request. */
        @Override
        public void run() {
            if (streams.remove(id) != null && wire != null) {
                wire.defer(new Cancel(Http2Connection.this, id));
            }
        }

        void end() {
            streams.remove(id);
            if (fields == null) {
                exchange.lost();
            } else {
                exchange.answered(fields.with(body), reading);
            }
        }
    }

    private final class Listener implements FrameReader.Listener {
        @Override
        public void onHeaders(int id, byte[] block, boolean last) throws Http2Exception {
            Stream stream = streams.get(id);
            if (stream == null) {
                decoder.skip(block);
                return;
            }
            stream.fields = new Answer.Fields();
            decoder.decode(block, stream.fields);
            if (last) {
                stream.end();
            }
        }

        @Override
        public void onData(int id, ByteBuf data, int windowBytes, boolean last) {
            receivedBytes += windowBytes;
            if (receivedBytes > Http2Frames.RECEIVE_WINDOW / 2) {
                Frames.windowUpdate(out(), receivedBytes);
                receivedBytes = 0;
            }
            Stream stream = streams.get(id);
            if (stream != null) {
                int before = stream.body.length;
                stream.body = Arrays.copyOf(stream.body, before + data.readableBytes());
                data.readBytes(stream.body, before, data.readableBytes());
                if (last) {
                    stream.end();
                }
            }
        }

        @Override
        public void onReset(int id) {
            Stream stream = streams.remove(id);
            if (stream != null) {
                stream.exchange.reset();
            }
        }

        @Override
        public void onSettings(Http2Settings settings) {
            Long limit = settings.maxConcurrentStreams();
            if (limit != null) {
                maxStreams = limit;
            }
            Long room = settings.get(RetryPlan.ROOM_SETTING);
            if ((room != null || settings.containsKey(StandbySetting.UNFIT)) && wire != null) {
                wire.defer(() -> Frames.settingsAck(out()));
            } else {
                Frames.settingsAck(out());
            }
            if (room != null && !questions.isEmpty()) {
                questions.remove().accept(room != 0);
            }
            if (wire != null) {
                wire.settings(settings);
            }
        }

        @Override
        public void onWindowUpdate(int id, int bytes) {
            // A stream's own window starts larger than any body that we send.
            if (id == 0) {
                sendWindow += bytes;
            }
        }

        @Override
        public void onPing(long data, boolean ack) {
            if (!ack) {
                Frames.ping(out(), true, data);
            } else if (!pings.isEmpty()) {
                pings.remove().forEach(Runnable::run);
            }
        }

        @Override
        public void onGoAway(int lastSeen) {
            leaving = true;
            for (Stream stream : List.copyOf(streams.values())) {
                if (stream.id > lastSeen) {
                    streams.remove(stream.id);
                    stream.exchange.unreachable();
                }
            }
        }
    }
}
