package dev.tallowpay.gateway.http;

import dev.tallowpay.gateway.bytes.Words;
import io.netty.util.AsciiString;

/** The grammar of RFC 9110 that both protocols share. One copy of it is what makes a request mean the same over either. */
public final class Syntax {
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
        byte[] bytes = text.array();
        boolean inBrackets = false;
        boolean inPort = false;
        for (int i = text.arrayOffset(), end = i + text.length(); i < end; i++) {
            byte next = bytes[i];
            if (inPort ? next < '0' || next > '9' : !HOST[next & 0xff]) {
                return false;
            }
            inBrackets = next == '[' || (inBrackets && next != ']');
            inPort |= next == ':' && !inBrackets;
        }
        return !inBrackets;
    }

    /** No control character but the tab. */
    static boolean isFieldValue(AsciiString text) {
        byte[] bytes = text.array();
        int end = text.arrayOffset() + text.length();
        for (int i = endOfPlainWords(bytes, text.arrayOffset(), end); i < end; i++) {
            if (isControl(bytes[i]) && bytes[i] != '\t') {
                return false;
            }
        }
        return true;
    }

    /** Whether all of it is ASCII that prints. */
    public static boolean isPrintable(AsciiString text) {
        byte[] bytes = text.array();
        int end = text.arrayOffset() + text.length();
        for (int i = endOfPlainWords(bytes, text.arrayOffset(), end); i < end; i++) {
            if (bytes[i] < ' ' || bytes[i] == DELETE) {
                return false;
            }
        }
        return true;
    }

    /** Passes over printable ASCII eight bytes at a time. */
    private static int endOfPlainWords(byte[] bytes, int start, int end) {
        int at = start;
        while (at + Long.BYTES <= end && !Words.hasUnprintable(Words.at(bytes, at))) {
            at += Long.BYTES;
        }
        // The last word may overlap the one before it.
        boolean onlyTailLeft = at > start && at + Long.BYTES > end;
        return onlyTailLeft && !Words.hasUnprintable(Words.at(bytes, end - Long.BYTES)) ? end : at;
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
        byte[] bytes = text.array();
        int start = text.arrayOffset();
        int end = start + text.length();
        while (start < end && isBlank(bytes[start])) {
            start++;
        }
        while (start < end && isBlank(bytes[end - 1])) {
            end--;
        }
        return end - start == text.length() ? text : new AsciiString(bytes, start, end - start, false);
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
