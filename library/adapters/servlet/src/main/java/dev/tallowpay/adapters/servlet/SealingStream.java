package dev.tallowpay.adapters.servlet;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Tells a {@link HintingResponse} of whatever may send its head. */
final class SealingStream extends ServletOutputStream {
    private final ServletOutputStream out;
    private final HintingResponse response;

    SealingStream(ServletOutputStream out, HintingResponse response) {
        this.out = out;
        this.response = response;
    }

    @Override
    public void write(int value) throws IOException {
        if (response.admitWrite(1)) {
            out.write(value);
        }
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (response.admitWrite(length)) {
            out.write(bytes, offset, length);
        }
    }

    @Override
    public void write(ByteBuffer bytes) throws IOException {
        if (response.admitWrite(bytes.remaining())) {
            out.write(bytes);
        }
    }

    @Override
    public void print(String text) throws IOException {
        if (response.admitWrite(
                SealingWriter.MOST_BYTES_PER_CHAR * String.valueOf(text).length())) {
            out.print(text);
        }
    }

    @Override
    public void flush() throws IOException {
        response.seal();
        out.flush();
    }

    @Override
    public void close() throws IOException {
        response.seal();
        out.close();
    }

    @Override
    public boolean isReady() {
        return out.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
        out.setWriteListener(listener);
    }
}
