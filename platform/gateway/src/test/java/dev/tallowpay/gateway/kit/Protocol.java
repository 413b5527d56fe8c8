package dev.tallowpay.gateway.kit;

import java.io.IOException;
import java.net.Socket;

public enum Protocol {
    HTTP_1,
    HTTP_2;

    public Wire over(Socket socket) throws IOException {
        return this == HTTP_1 ? new Http1Wire(socket) : new Http2Wire(socket, true);
    }
}
