import dev.tallowpay.harness.history.Part;
import dev.tallowpay.harness.load.LoadGenerator;
import dev.tallowpay.harness.load.Market;
import dev.tallowpay.harness.load.Mix;
import dev.tallowpay.harness.load.Population;
import dev.tallowpay.harness.load.Stream;
import dev.tallowpay.harness.load.Target;
import dev.tallowpay.harness.load.Trial;
import dev.tallowpay.harness.load.Workload;
import dev.tallowpay.policies.record.HarnessClock;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.util.ReferenceCountUtil;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * CPU per request of the whole process, against {@code NullGateways}.
 *
 * <pre>
 * java -XX:+UseZGC -cp 'LIB/*' Cost.java URLS generator OUT RATE...   the shipped generator, 2 million devices
 * java -XX:+UseZGC -cp 'LIB/*' Cost.java URLS channels                a Netty channel per stream, at 80,000/s
 * </pre>
 */
public class Cost {
    static final int LOOPS = 4;
    static final LongAdder ANSWERS = new LongAdder();

    public static void main(String[] args) throws Exception {
        List<URI> urls = Arrays.stream(args[0].split(",")).map(URI::create).toList();
        if (args[1].equals("channels")) {
            channels(urls);
        } else {
            generator(urls, Path.of(args[2]), Arrays.copyOfRange(args, 3, args.length));
        }
        System.exit(0);
    }

    static long cpuMicros() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1_000;
    }

    static void generator(List<URI> urls, Path out, String[] rates) throws Exception {
        Stream stream = Stream.steady("checkouts", Population.ours("shoppers", 2_000_000), 1, Mix.CHECKOUT);
        Workload workload = new Workload(1, Duration.ofSeconds(1), new Market(50_000, 20, 0, 0, 0), List.of(stream));
        var settings = new LoadGenerator.Settings(new Part(out, 0), 1, HarnessClock.anchor(0), null, _ -> {});
        try (var generator = LoadGenerator.open(new Target(urls, new byte[32], 0, null), workload, settings)) {
            for (String rate : rates) {
                long before = cpuMicros();
                Trial trial = generator.trial(Double.parseDouble(rate), Duration.ofSeconds(4));
                System.out.printf("%.1f us: %s%n", (double) (cpuMicros() - before) / generator.progress().organic(), trial);
            }
        }
    }

    /** The transport alone: no tokens are signed, no answers parsed, and no history or timeouts kept. */
    static void channels(List<URI> urls) throws Exception {
        var group = new MultiThreadIoEventLoopGroup(LOOPS, EpollIoHandler.newFactory());
        for (int i = 0; i < LOOPS; i++) {
            EventLoop loop = group.next();
            List<Channel> connections = new ArrayList<>();
            for (URI url : urls) {
                connections.add(connect(loop, url));
            }
            Runnable tick = () -> {
                for (int n = 0; n < 80 / LOOPS; n++) {
                    send(connections.get(ThreadLocalRandom.current().nextInt(connections.size())));
                }
            };
            loop.scheduleAtFixedRate(tick, 500, 1, TimeUnit.MILLISECONDS);
        }
        for (int round = 0; round < 3; round++) {
            long before = cpuMicros();
            Thread.sleep(5_000);
            long answers = ANSWERS.sumThenReset();
            System.out.printf("%.1f us: %d a second%n", (double) (cpuMicros() - before) / answers, answers / 5);
        }
    }

    static Channel connect(EventLoop loop, URI url) throws InterruptedException {
        return new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(Http2FrameCodecBuilder.forClient().build())
                                .addLast(new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
                    }
                })
                .connect(url.getHost(), url.getPort())
                .sync()
                .channel();
    }

    static void send(Channel connection) {
        String id = Long.toHexString(ThreadLocalRandom.current().nextLong());
        var opening = new Http2StreamChannelBootstrap(connection)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object frame) {
                        if (frame instanceof Http2DataFrame data && data.isEndStream()) {
                            ANSWERS.increment();
                        }
                        ReferenceCountUtil.release(frame);
                    }
                })
                .open();
        opening.addListener(_ -> {
            Channel stream = opening.getNow();
            stream.write(new DefaultHttp2HeadersFrame(new DefaultHttp2Headers()
                    .method("POST")
                    .scheme("http")
                    .authority("127.0.0.1")
                    .path("/v1/checkouts")
                    .add("authorization", "Bearer " + id.repeat(9))
                    .add("idempotency-key", id)
                    .add("x-request-id", id + ".1")
                    .add("traceparent", "00-" + id + id + "-0000000000000001-00")
                    .add("deadline-ms", "2000")
                    .add("attempt", "1")
                    .add("patience-ms", "30000")));
            stream.writeAndFlush(new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(new byte[110]), true));
        });
    }
}
