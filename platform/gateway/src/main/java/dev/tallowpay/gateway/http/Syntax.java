package dev.tallowpay.gateway.http;

import io.netty.util.AsciiString;

/** The grammar of RFC 9110 that both protocols share. One copy of it is what makes a request mean the same over either. */
final class Syntax {
    private static final String ALPHANUMERIC = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";
    private static final boolean[] TOKEN = setOf(ALPHANUMERIC + "!#$%&'*+-.^_`|~");
    private static final boolean[] LOWER_CASE_TOKEN = setOf("abcdefghijklmnopqrstuvwxyz0123456789!#$%&'*+-.^_`|~");
    private static final boolean[] HOST = setOf(ALPHANUMERIC + "-._~%!$&'()*+,;=:[]");
    private static final int DELETE = 0x7f;

    private Syntax() {}

    static boolean isToken(AsciiString text) {
        return !text.isEmpty() && allIn(TOKEN, text);
    }

    static boolean isLowerCaseToken(AsciiString text) {
        return !text.isEmpty() && allIn(LOWER_CASE_TOKEN, text);
    }

    /** A host with or without a port. It may be empty (RFC 9112, 3.2). */
    static boolean isHost(AsciiString text) {
        int colon = text.indexOf(':', text.indexOf(']', 0) + 1);
        for (int i = colon < 0 ? text.length() : colon + 1; i < text.length(); i++) {
            if (text.byteAt(i) < '0' || text.byteAt(i) > '9') {
                return false;
            }
        }
        return allIn(HOST, text);
    }

    /** No control character but the tab. */
    static boolean isFieldValue(AsciiString text) {
        byte[] bytes = text.array();
        for (int i = text.arrayOffset(), end = i + text.length(); i < end; i++) {
            if (isControl(bytes[i]) && bytes[i] != '\t') {
                return false;
            }
        }
        return true;
    }

    /** No control character or space. Bytes beyond ASCII pass, since that is how people type paths for curl. */
    static boolean isTarget(AsciiString text) {
        byte[] bytes = text.array();
        for (int i = text.arrayOffset(), end = i + text.length(); i < end; i++) {
            if (isControl(bytes[i]) || bytes[i] == ' ') {
                return false;
            }
        }
        return !text.isEmpty();
    }

    /** A field's value, which the spaces and tabs around it are no part of (RFC 9110, 5.5). */
    static AsciiString withoutPadding(AsciiString text) {
        int start = 0;
        int end = text.length();
        while (start < end && isBlank(text.byteAt(start))) {
            start++;
        }
        while (start < end && isBlank(text.byteAt(end - 1))) {
            end--;
        }
        return text.subSequence(start, end, false);
    }

    private static boolean isBlank(byte b) {
        return b == ' ' || b == '\t';
    }

    private static boolean isControl(byte b) {
        return (b & 0xff) < ' ' || b == DELETE;
    }

    private static boolean allIn(boolean[] set, AsciiString text) {
        byte[] bytes = text.array();
        for (int i = text.arrayOffset(), end = i + text.length(); i < end; i++) {
            if (!set[bytes[i] & 0xff]) {
                return false;
            }
        }
        return true;
    }

    private static boolean[] setOf(String members) {
        boolean[] set = new boolean[256];
        members.chars().forEach(member -> set[member] = true);
        return set;
    }
}
