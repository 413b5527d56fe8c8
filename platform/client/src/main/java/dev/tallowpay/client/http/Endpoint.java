package dev.tallowpay.client.http;

import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/** One of a client's URLs, and what its last connection showed of the peer. */
final class Endpoint {
    final URI url;

    /** Whether the peer speaks only HTTP/1.1, as many proxies do. */
    boolean http1;

    /** Counts round the addresses of its name, and moves on when a dial fails. */
    int turn;

    Endpoint(URI url) {
        this.url = URI.create(url.toASCIIString());
    }

    boolean secure() {
        return url.getScheme().equals("https");
    }

    int port() {
        int usual = secure() ? 443 : 80;
        return url.getPort() >= 0 ? url.getPort() : usual;
    }

    /** An IPv6 address is without its brackets. */
    String host() {
        return url.getHost().replaceAll("^\\[|]$", "");
    }

    String authority() {
        return url.getHost() + (url.getPort() >= 0 ? ":" + url.getPort() : "");
    }

    /** A forward proxy takes the absolute form. */
    String target(String path, boolean absolute) {
        String base = url.getRawPath();
        return (absolute ? "http://" + authority() : "") + base + (base.endsWith("/") ? path.substring(1) : path);
    }

    /** The JVM's HTTP proxy for this URL. It may block. */
    Optional<InetSocketAddress> proxy() {
        return Optional.ofNullable(ProxySelector.getDefault())
                .flatMap(selector -> selector.select(url).stream().findFirst())
                .filter(proxy -> proxy.type() == Proxy.Type.HTTP)
                .map(proxy -> (InetSocketAddress) proxy.address())
                .map(address -> new InetSocketAddress(address.getHostString(), address.getPort()));
    }

    SSLEngine engine(SSLContext tls) {
        SSLEngine engine = tls.createSSLEngine(host(), port());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        parameters.setApplicationProtocols(new String[] {"h2", "http/1.1"});
        engine.setSSLParameters(parameters);
        return engine;
    }
}
