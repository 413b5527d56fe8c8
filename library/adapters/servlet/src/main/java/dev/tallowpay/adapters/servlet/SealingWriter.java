package dev.tallowpay.adapters.servlet;

import java.io.PrintWriter;
import java.io.Writer;

/** As {@link SealingStream}, for text. */
final class SealingWriter extends Writer {
    static final long MOST_BYTES_PER_CHAR = 4;

    private final PrintWriter out;
    private final HintingResponse response;

    private SealingWriter(PrintWriter out, HintingResponse response) {
        this.out = out;
        this.response = response;
    }

    static PrintWriter around(PrintWriter container, HintingResponse response) {
        return new PrintWriter(new SealingWriter(container, response)) {
            // The container chooses the locale, so the length is unknown and counts as long.
            @SuppressWarnings("AnnotateFormatMethod")
            @Override
            public PrintWriter format(String format, Object... values) {
                response.beforeWrite(HintingResponse.SURELY_BUFFERED_BYTES);
                container.format(format, values);
                return this;
            }

            @Override
            public boolean checkError() {
                response.seal();
                return container.checkError();
            }
        };
    }

    @Override
    public void write(char[] text, int offset, int length) {
        response.beforeWrite(MOST_BYTES_PER_CHAR * length);
        out.write(text, offset, length);
    }

    @Override
    public void flush() {
        response.seal();
        out.flush();
    }

    @Override
    public void close() {
        response.seal();
        out.close();
    }
}
