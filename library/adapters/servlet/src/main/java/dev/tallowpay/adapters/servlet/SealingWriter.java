package dev.tallowpay.adapters.servlet;

import java.io.PrintWriter;
import java.io.Writer;
import java.util.Locale;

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
        var sealing = new SealingWriter(container, response);
        return new PrintWriter(sealing) {
            // The container chooses the locale, so the length is unknown and counts as long.
            @SuppressWarnings("AnnotateFormatMethod")
            @Override
            public PrintWriter format(String format, Object... values) {
                if (response.admitWrite(HintingResponse.SURELY_BUFFERED_BYTES)) {
                    container.format(format, values);
                }
                return this;
            }

            @SuppressWarnings("AnnotateFormatMethod")
            @Override
            public PrintWriter format(Locale locale, String format, Object... values) {
                if (response.admitWrite(HintingResponse.SURELY_BUFFERED_BYTES)) {
                    container.format(locale, format, values);
                }
                return this;
            }

            // Whether it can be written to again, as after an include, is for the container to say.
            @Override
            public void close() {
                sealing.close();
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
        if (response.admitWrite(MOST_BYTES_PER_CHAR * length)) {
            out.write(text, offset, length);
        }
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
