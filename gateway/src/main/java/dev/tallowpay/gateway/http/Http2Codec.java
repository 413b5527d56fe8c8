package dev.tallowpay.gateway.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import org.jspecify.annotations.Nullable;

/** Netty's HTTP/2 state machine, set up for many short streams and without a channel for each. */
final class Http2Codec extends Http2ConnectionHandler {
    private @Nullable ChannelHandlerContext context;

    private Http2Codec(Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings);
    }

    static Http2Codec of(Http2FrameListener listener, int streams) {
        return new Builder().build(listener, streams);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) throws Exception {
        context = added;
        super.handlerAdded(added);
    }

    ChannelHandlerContext context() {
        return requireNonNull(context);
    }

    private static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2Codec, Builder> {
        Http2Codec build(Http2FrameListener listener, int streams) {
            Http2Connection state = new DefaultHttp2Connection(true);
            // Stream priorities would cost a tree node for each request, and our answers are small.
            state.remote()
                    .flowController(
                            new DefaultHttp2RemoteFlowController(state, new UniformStreamByteDistributor(state)));
            return connection(state)
                    .frameListener(listener)
                    // Above our own limit, so that headers a little too large get a problem document.
                    .initialSettings(new Http2Settings()
                            .maxConcurrentStreams(streams)
                            .maxHeaderListSize(4L * HttpLimits.HEADER_BYTES))
                    // Values that never come again would only push useful ones out of the HPACK table.
                    .headerSensitivityDetector((name, value) -> Header.REQUEST_ID.lowerCase.contentEquals(name)
                            || Header.RETRY_TICKET.lowerCase.contentEquals(name)
                            || Header.RETRY_AFTER_MS.lowerCase.contentEquals(name))
                    // After a stall an honest caller cancels thousands of streams at once. Cancelling
                    // gains a flooder nothing, because a request counts against the limit until it is answered.
                    .decoderEnforceMaxRstFramesPerWindow(0, 0)
                    .gracefulShutdownTimeoutMillis(-1)
                    .build();
        }

        @Override
        protected Http2Codec build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new Http2Codec(decoder, encoder, settings);
        }
    }
}
