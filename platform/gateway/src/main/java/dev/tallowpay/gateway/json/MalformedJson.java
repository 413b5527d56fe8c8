package dev.tallowpay.gateway.json;

/** Text that is not JSON in UTF-8. It has no stack trace, since a flood of them must be cheap. */
public final class MalformedJson extends Exception {
    private static final long serialVersionUID = 1;

    MalformedJson(String fault, byte[] text, int at) {
        super(fault + " near " + position(text, at), null, false, false);
    }

    private static String position(byte[] text, int at) {
        int line = 1;
        int lineStart = 0;
        for (int i = 0; i < at; i++) {
            if (text[i] == '\n') {
                line++;
                lineStart = i + 1;
            }
        }
        return "line " + line + ", column " + (at - lineStart + 1);
    }
}
