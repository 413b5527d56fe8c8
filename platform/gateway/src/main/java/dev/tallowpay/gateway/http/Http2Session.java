package dev.tallowpay.gateway.http;

import static io.netty.handler.codec.http2.Http2Exception.connectionError;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.gateway.http2.FrameReader;
import dev.tallowpay.gateway.http2.Frames;
import dev.tallowpay.gateway.http2.HeaderDecoder;
import dev.tallowpay.overload.RetryPlan;
import dev.tallowpay.overload.StandbySetting;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Exception.HeaderListSizeException;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server's side of HTTP/2 (RFC 9113), as far as it concerns the whole connection. Streams are {@link Http2Requests}'. */
final class Http2Session extends ChannelInboundHandlerAdapter implements Session, FrameReader.Listener {
    /**
     * Wide enough that a caller's bodies wait in our socket, where we know their age, and not in the caller. A stream's
     * own window starts out larger than any body that we take, and is widened only to discard one.
     */
    private static final int CONNECTION_WINDOW_BYTES = 8 << 20;

    private static final long CLOSE_PING = 0;
    static final long WATCH_PING = -1;
    private static final long WINDOW_PING = -2;
    private static final long KNOCK_PING = -4;

    private final Connection connection;
    private final Http2Input input;
    private final HeaderDecoder headers = new HeaderDecoder();
    private final LinkWatch link;
    private final HeldBack heldBack = new HeldBack(() -> ping(WINDOW_PING));
    private @Nullable ChannelHandlerContext context;
    private @Nullable Http2Requests requests;
    private int lastStreamId;

    private int windowUsedBytes;
    private boolean closeAnnounced;
    private boolean closing;
    private boolean failed;
    private boolean sawSettings;

    /** Whether the input is a device's few requests, which only our pause has made look like those of a busy caller. */
    private boolean gatheredInPause;

    /** The name of the gateway that the caller wants news of, or 0; and whether it was last told that that one is unfit. */
    private int watched;

    private boolean toldUnfit;

    private long backlogPing;
    private long backlogPingAt;

    Http2Session(Connection connection) {
        this.connection = connection;
        this.input = new Http2Input(connection);
        this.link = new LinkWatch(
                connection::now,
                connection::after,
                () -> ping(WATCH_PING),
                connection::delivery,
                connection::reportAlive,
                connection::shared);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
        requests = new Http2Requests(connection, added, input);
        Http2Settings ours = new Http2Settings()
                .maxConcurrentStreams(connection.all().limits().streams())
                .maxHeaderListSize(FrameReader.MAX_HEADER_BLOCK_BYTES);
        int name = connection.all().handler().fleet().name();
        if (name != 0) {
            ours.put(StandbySetting.NAME, Long.valueOf(name));
        }
        Frames.settings(output().frames(), ours);
        Frames.windowUpdate(output().frames(), CONNECTION_WINDOW_BYTES);
    }

    /** The HTTP/1.1 request that asked for this session is answered on its first stream. */
    void serveUpgradeRequest(Http2Settings settings, Inbound request) {
        apply(settings);
        output().holdBackForUpgrade();
        lastStreamId = Http2CodecUtil.HTTP_UPGRADE_STREAM_ID;
        requests().serveWhole(lastStreamId, request);
    }

    @Override
    public void onInput(int bytes) {
        OptionalLong cutAt = link.onInput(connection.now());
        if (cutAt.isPresent()) {
            connection.intake().age().pinAtCut(cutAt.getAsLong());
            findEndOfBacklog();
        }
    }

    /**
     * After a pause or a cut, more old requests may wait in the caller's socket. The caller's reply to a PING queues
     * behind them all, and so marks exactly where they end.
     */
    private void findEndOfBacklog() {
        backlogPingAt = connection.now();
        backlogPing = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        ping(backlogPing);
    }

    /** A fleet of devices with a request each must not get a PING each. A new connection does, since its requests follow its preface. */
    private void sizeUpInput() {
        boolean little = sawSettings
                && input.bytes() < Intake.LITTLE_INPUT_BYTES
                && !connection.intake().leftInput();
        gatheredInPause = little && connection.intake().inputWaited();
        if (gatheredInPause) {
            connection.delayAcknowledgements();
        }
        if (!little && connection.intake().inputWaited()) {
            connection.intake().age().pin(connection.intake().age().arrivedAt());
            findEndOfBacklog();
        }
        requests().setFromDevice(little && !connection.intake().age().pinned());
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object bytes) {
        input.add(context().alloc(), (ByteBuf) bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext unused) {
        if (failed) {
            input.discard();
        } else if (!connection.intake().reading()) {
            try {
                sizeUpInput();
                heldBack.read(input.bytes(), connection.intake().age().arrivedAt(), connection.now());
                decodeInput();
                output().sendWhatNowFits();
                connection.intake().giveWay();
            } catch (Http2Exception broken) {
                if (broken instanceof HeaderListSizeException large
                        && large.streamId() % 2 == 1
                        && large.streamId() > lastStreamId
                        && !closing) {
                    refuseUndecoded(large.streamId());
                    channelReadComplete(unused);
                } else {
                    failed = true;
                    input.discard();
                    Frames.goAway(output().frames(), lastStreamId, broken.error());
                    connection.flush();
                    connection.abort();
                }
            }
        }
    }

    private void decodeInput() throws Http2Exception {
        requests().setDecoding(true);
        try {
            input.decode(this);
        } finally {
            requests().setDecoding(false);
        }
    }

    /**
     * The header table is out of step from here on, so no more requests are read. Those that have come whole are still
     * answered, which may need the caller to widen its windows.
     */
    private void refuseUndecoded(int id) {
        input.keepToControl();
        Inbound request = new Inbound(
                HttpMethod.POST.name(), "/", connection.intake().age().arrivedAt());
        request.spoil(Inbound.Defect.HEADERS_TOO_LARGE);
        lastStreamId = id;
        requests().serveWhole(id, request);
        requests().abandonFrom(connection.all().sweep());
        closeWhenAnswered();
    }

    @Override
    public void channelInactive(ChannelHandlerContext unused) {
        input.discard();
        requests().closeAll();
    }

    @Override
    public void onHeaders(int id, byte[] block, boolean last) throws Http2Exception {
        if (id % 2 == 0) {
            throw connectionError(Http2Error.PROTOCOL_ERROR, "a caller's streams have odd numbers");
        }
        if (id <= lastStreamId) {
            headers.skip(block);
            requests().onTrailers(id, last, id == lastStreamId);
            return;
        }
        lastStreamId = id;
        if (!gatheredInPause) {
            link.onRequest();
        }
        if (input.cancels(id)) {
            headers.skip(block);
        } else if (closing) {
            headers.skip(block);
            requests().cutShort(id);
        } else {
            long arrivedAt = heldBack.sentAfter(connection.intake().age().arrivedAt());
            if (!requests().dismiss(id, block, headers, arrivedAt)) {
                Http2Head head = new Http2Head(arrivedAt);
                headers.decode(block, head);
                requests().start(id, head, block.length, last);
            }
        }
    }

    @Override
    public void onData(int id, ByteBuf data, int windowBytes, boolean last) throws Http2Exception {
        windowUsedBytes += windowBytes;
        if (windowUsedBytes > CONNECTION_WINDOW_BYTES / 2) {
            Frames.windowUpdate(output().frames(), windowUsedBytes);
            windowUsedBytes = 0;
        }
        checkOpened(id);
        requests().onData(id, data, last);
    }

    @Override
    public void onReset(int id) throws Http2Exception {
        input.passedReset(id);
        checkOpened(id);
        requests().onReset(id);
    }

    private void checkOpened(int id) throws Http2Exception {
        if ((id > lastStreamId && !input.controlOnly()) || id % 2 == 0) {
            throw connectionError(Http2Error.PROTOCOL_ERROR, "stream %d has not been opened", id);
        }
    }

    @Override
    public void forEachOpenRequest(Consumer<Cancellation> action) {
        requests().forEachServed(action);
    }

    @Override
    public void knock() {
        ping(KNOCK_PING);
    }

    @Override
    public void onWindowUpdate(int id, int bytes) throws Http2Exception {
        if (id == 0) {
            output().widenConnection(bytes);
        } else {
            checkOpened(id);
            requests().onWindowUpdate(id, bytes);
        }
    }

    @Override
    public void onSettings(Http2Settings settings) {
        sawSettings = true;
        apply(settings);
        output().useWholeWindow();
        if (settings.containsKey(RetryPlan.ROOM_SETTING)) {
            connection
                    .all()
                    .handler()
                    .promiseRoom(connection.source(), room -> connection.execute(() -> welcome(room)));
        } else {
            Frames.settingsAck(output().frames());
        }
        Long name = settings.get(StandbySetting.NAME);
        if (name != null) {
            toldUnfit = false;
            watched = name.intValue();
            connection.markActive();
            tellNews();
        }
    }

    @Override
    public boolean standsBy() {
        return watched != 0;
    }

    @Override
    public boolean tellNews() {
        if (watched == 0
                || closeAnnounced
                || closing
                || connection.all().handler().fleet().shuns(watched) == toldUnfit) {
            return false;
        }
        toldUnfit = !toldUnfit;
        Http2Settings news = new Http2Settings();
        news.put(StandbySetting.UNFIT, Long.valueOf(toldUnfit ? Integer.toUnsignedLong(watched) : 0));
        Frames.settings(output().frames(), news);
        return true;
    }

    private void welcome(boolean room) {
        Http2Settings answer = new Http2Settings();
        answer.put(RetryPlan.ROOM_SETTING, Long.valueOf(room ? 1 : 0));
        Frames.settings(output().frames(), answer);
        Frames.settingsAck(output().frames());
    }

    /** We never push, index a header, or send more than the least that a caller must take in a frame. */
    private void apply(Http2Settings settings) {
        Integer window = settings.initialWindowSize();
        if (window != null) {
            output().setInitialStreamWindow(window);
        }
    }

    @Override
    public void onPing(long data, boolean ack) {
        if (!ack) {
            Frames.ping(output().frames(), true, data);
        } else if (data == CLOSE_PING && closeAnnounced) {
            closeWhenAnswered();
        } else if (data == WINDOW_PING) {
            heldBack.replied(connection.now());
        } else if (data == backlogPing && connection.intake().age().pinned()) {
            connection.intake().age().unpin(backlogPingAt);
        }
    }

    /** It speaks of the streams that we opened, and we open none. */
    @Override
    public void onGoAway(int lastStream) {}

    @Override
    public void abandonRequestsFrom(long sweep) {
        requests().abandonFrom(sweep);
        if (connection.idle() && requests().none() && input.holdsPartFrom(sweep)) {
            connection.all().drop(connection, Connections.Drop.IDLE);
        }
    }

    /** A first GOAWAY that rejects nothing. The reply to the PING shows that the caller has seen it. */
    @Override
    public void announceClose() {
        if (!closeAnnounced && !closing) {
            closeAnnounced = true;
            Frames.goAway(output().frames(), Integer.MAX_VALUE, Http2Error.NO_ERROR);
            ping(CLOSE_PING);
        }
    }

    @Override
    public void closeWhenAnswered() {
        if (!closing) {
            closing = true;
            Frames.goAway(output().frames(), lastStreamId, Http2Error.NO_ERROR);
        }
    }

    @Override
    public void discardAnswers() {
        if (requests != null) {
            output().forgetAll();
        }
    }

    @Override
    public void beforeFlush() {
        output().write();
        if (closing && requests().none()) {
            connection.closeWhenDelivered();
        }
    }

    private void ping(long data) {
        if (!connection.lingering()) {
            Frames.ping(output().frames(), false, data);
        }
    }

    private Http2Output output() {
        return requests().output;
    }

    private Http2Requests requests() {
        return requireNonNull(requests);
    }

    private ChannelHandlerContext context() {
        return requireNonNull(context);
    }
}
