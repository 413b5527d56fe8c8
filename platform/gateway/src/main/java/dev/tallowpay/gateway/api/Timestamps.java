package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.LocalDate;

/** RFC 3339 times for a page of history. Neighbours mostly share their date, so only the time of day is redone. */
final class Timestamps {
    private static final long MILLIS_PER_DAY = 86_400_000;

    private long day = Long.MIN_VALUE;
    private byte[] text = {};

    /** The result is overwritten by the next call. */
    byte[] format(long epochMillis) {
        if (Math.floorDiv(epochMillis, MILLIS_PER_DAY) != day) {
            day = Math.floorDiv(epochMillis, MILLIS_PER_DAY);
            text = (LocalDate.ofEpochDay(day) + "T00:00:00.000Z").getBytes(US_ASCII);
        }
        int millis = (int) Math.floorMod(epochMillis, MILLIS_PER_DAY);
        int hours = text.length - "00:00:00.000Z".length();
        digits(hours, 2, millis / 3_600_000);
        digits(hours + 3, 2, millis / 60_000 % 60);
        digits(hours + 6, 2, millis / 1_000 % 60);
        digits(hours + 9, 3, millis % 1_000);
        return text;
    }

    private void digits(int start, int count, int value) {
        for (int at = start + count - 1, rest = value; at >= start; at--, rest /= 10) {
            text[at] = (byte) ('0' + rest % 10);
        }
    }
}
