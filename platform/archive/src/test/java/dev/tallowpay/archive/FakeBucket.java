package dev.tallowpay.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A bucket on loopback that can misbehave. It lists and gives whole objects, and takes new ones. */
public final class FakeBucket implements AutoCloseable {
    public interface Fault {
        /** Returns whether it has answered in the bucket's place. */
        boolean answers(HttpExchange call) throws IOException;
    }

    /** How a page that is not the last one ends. */
    public enum PageEnd {
        TOKEN,
        NO_TOKEN,
        AS_IF_LAST
    }

    public final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    public final AtomicInteger calls = new AtomicInteger();
    public volatile Fault fault = _ -> false;
    public volatile int pageSize = 1000;
    public volatile PageEnd pageEnd = PageEnd.TOKEN;
    public volatile boolean ignoresStartAfter;

    private final HttpServer server;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final ArchiveLocation location;

    public FakeBucket(Path folder) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setExecutor(threads);
        server.createContext("/", this::serve);
        server.start();
        Path keys = Files.writeString(
                folder.resolve("keys"), "[default]\naws_access_key_id = test\naws_secret_access_key = secret\n");
        location = new ArchiveLocation(
                "s3://bucket", null, "http://127.0.0.1:" + server.getAddress().getPort(), keys.toString());
    }

    public ArchiveLocation location() {
        return location;
    }

    public static boolean answer(HttpExchange call, int status, String body) throws IOException {
        send(call, status, body.getBytes(UTF_8));
        return true;
    }

    public static boolean refuse(HttpExchange call, int status, String code) throws IOException {
        return answer(call, status, "<Error><Code>%1$s</Code><Message>%1$s</Message></Error>".formatted(code));
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private static void send(HttpExchange call, int status, byte[] body) throws IOException {
        call.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        call.getResponseBody().write(body);
        call.close();
    }

    private void serve(HttpExchange call) throws IOException {
        calls.incrementAndGet();
        byte[] sent = call.getRequestBody().readAllBytes();
        if (fault.answers(call)) {
            return;
        }
        String key = call.getRequestURI().getPath().replaceFirst("/bucket/?", "");
        byte[] object = objects.get(key);
        if (key.isEmpty()) {
            answer(call, 200, page(queryOf(call)));
        } else if (call.getRequestMethod().equals("PUT")) {
            answer(call, objects.putIfAbsent(key, sent) == null ? 200 : 412, "");
        } else if (object == null) {
            refuse(call, 404, "NoSuchKey");
        } else {
            send(call, 200, object);
        }
    }

    private static Map<String, String> queryOf(HttpExchange call) {
        Map<String, String> query = new HashMap<>();
        for (String pair : call.getRequestURI().getRawQuery().split("&", -1)) {
            String[] parts = (pair + "=").split("=", -1);
            query.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
        }
        return query;
    }

    /** A subfolder counts as one of a page's keys. */
    private String page(Map<String, String> query) {
        String folder = Objects.requireNonNull(query.get("prefix"));
        String after = query.getOrDefault(
                "continuation-token", ignoresStartAfter ? folder : query.getOrDefault("start-after", folder));
        StringBuilder page = new StringBuilder("<ListBucketResult>");
        int room = Math.min(pageSize, Integer.parseInt(query.getOrDefault("max-keys", "1000")));
        String key = objects.higherKey(after);
        for (; key != null && key.startsWith(folder) && room-- > 0; key = objects.higherKey(after)) {
            int slash = key.indexOf('/', folder.length());
            after = slash < 0 ? key : key.substring(0, slash) + "/~";
            page.append(
                    slash < 0
                            ? "<Contents><Key>%s</Key></Contents>".formatted(key)
                            : "<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>"
                                    .formatted(key.substring(0, slash)));
        }
        boolean more = key != null && key.startsWith(folder) && pageEnd != PageEnd.AS_IF_LAST;
        page.append("<IsTruncated>%s</IsTruncated>".formatted(more));
        if (more && pageEnd == PageEnd.TOKEN) {
            page.append("<NextContinuationToken>%s</NextContinuationToken>".formatted(after));
        }
        return page + "</ListBucketResult>";
    }
}
