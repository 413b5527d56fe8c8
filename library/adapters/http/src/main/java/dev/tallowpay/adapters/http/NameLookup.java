package dev.tallowpay.adapters.http;

import dev.tallowpay.overload.threads.OwnThreads;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Pattern;

/**
 * Puts a host's name into the JVM's cache, in a wait that an interrupt ends. {@code HttpClient.send} looks it up on its
 * caller's thread, where nothing would.
 */
final class NameLookup {
    private static final Pattern ADDRESS = Pattern.compile("[0-9.]+|\\[.*]");
    private static final Map<String, CountDownLatch> UNDER_WAY = new ConcurrentHashMap<>();

    private NameLookup() {}

    static void await(URI uri, HttpClient client) throws InterruptedException {
        if (!ADDRESS.matcher(uri.getHost()).matches() && goesDirect(uri, client)) {
            UNDER_WAY.computeIfAbsent(uri.getHost(), NameLookup::begin).await();
        }
    }

    /** A client's own selector is not asked a second time, since it may take its proxies in turn. */
    private static boolean goesDirect(URI uri, HttpClient client) {
        ProxySelector shared = ProxySelector.getDefault();
        return client.proxy()
                .map(HttpClient.Builder.NO_PROXY::equals)
                .orElseGet(() -> shared == null
                        || shared.select(uri).stream().noneMatch(proxy -> proxy.type() == Proxy.Type.HTTP));
    }

    private static CountDownLatch begin(String host) {
        var done = new CountDownLatch(1);
        OwnThreads.WORKERS.execute(() -> {
            try {
                InetAddress.getAllByName(host);
            } catch (UnknownHostException unknown) {
                // That is cached too, and the call reports it.
            } finally {
                UNDER_WAY.remove(host);
                done.countDown();
            }
        });
        return done;
    }
}
