package dev.tallowpay.client.http;

import io.netty.handler.codec.http.HttpHeaders;

/** A whole HTTP response. */
public record Answer(int status, HttpHeaders headers, String body) {
    /** The {@code Now-Ms} header; 0 if it is absent or no number. */
    public long nowMillis() {
        try {
            return Long.parseLong(headers.get("Now-Ms", "0"));
        } catch (NumberFormatException e) {
            return 0;
        }
    }
}
