import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.StringJoiner;

/** Forty loopback HTTP/2 ports that answer every request with a body as an applied checkout. Prints their URLs. */
public class NullGateways {
    static final Http2Headers HEADERS = new DefaultHttp2Headers().status("201").add("outcome", "applied");
    static final byte[] BODY = "{\"order_id\":\"s1234567.k1z14aj4\",\"total\":7144,\"request_id\":\"k1z14aj4.1\"}"
            .getBytes(StandardCharsets.UTF_8);

    public static void main(String[] args) throws Exception {
        ServerBootstrap server = new ServerBootstrap()
                .group(new MultiThreadIoEventLoopGroup(7, EpollIoHandler.newFactory()))
                .channel(EpollServerSocketChannel.class)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Answerer answerer = new Answerer();
                        var handler = new Http2ConnectionHandlerBuilder()
                                .initialSettings(new Http2Settings().maxConcurrentStreams(4_096))
                                .frameListener(answerer)
                                .build();
                        answerer.encoder = handler.encoder();
                        channel.pipeline().addLast(handler);
                    }
                });
        StringJoiner urls = new StringJoiner(",");
        for (int i = 0; i < 40; i++) {
            Channel listener = server.bind(InetAddress.getLoopbackAddress(), 0).sync().channel();
            urls.add("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
        }
        System.out.println(urls);
    }

    static class Answerer extends Http2FrameAdapter {
        Http2ConnectionEncoder encoder;

        @Override
        public int onDataRead(ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last) {
            if (last) {
                encoder.writeHeaders(context, stream, HEADERS, 0, false, context.newPromise());
                encoder.writeData(context, stream, Unpooled.wrappedBuffer(BODY), 0, true, context.newPromise());
            }
            return data.readableBytes() + padding;
        }
    }
}
