package dev.tallowpay.gateway.kit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.Socket;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

public final class Http1Wire extends Wire {
    public Http1Wire(Socket socket) throws IOException {
        super(socket);
    }

    public static String head(Call call) {
        StringBuilder head = new StringBuilder(call.method() + " " + call.target() + " HTTP/1.1\r\nHost: test\r\n");
        call.headers().forEach(header -> head.append(header.getKey() + ": " + header.getValue() + "\r\n"));
        return head + "Content-Length: " + call.body().length + "\r\n\r\n";
    }

    @Override
    public byte[] encode(Call call) {
        return (head(call) + new String(call.body(), ISO_8859_1)).getBytes(ISO_8859_1);
    }

    public void write(String text) throws IOException {
        write(text.getBytes(ISO_8859_1));
    }

    @Override
    public Answer read() throws IOException {
        int status = Integer.parseInt(line().substring(9, 12));
        Map<String, String> headers = new HashMap<>();
        for (String line = line(); !line.isEmpty(); line = line()) {
            int colon = line.indexOf(':');
            headers.put(line.substring(0, colon).toLowerCase(Locale.ROOT), line.substring(colon + 2));
        }
        byte[] body = in.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0")));
        return new Answer(status, headers, new String(body, UTF_8));
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int c = in.readUnsignedByte(); c != '\n'; c = in.readUnsignedByte()) {
            line.append((char) c);
        }
        return line.toString().strip();
    }
}
