package dev.tallowpay.harness.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Numbers and names as a reader sees them, the same in every locale. */
final class Text {
    static final String NONE = "n/a";

    private Text() {}

    @SuppressWarnings("AnnotateFormatMethod") // Html passes it templates that are not constants.
    static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }

    static String count(double value) {
        return format("%,.0f", value);
    }

    /** At most three digits, for an axis: 0.5, 250, 12.5k, 2M. */
    static String brief(double value) {
        if (value >= 1_000) {
            return value >= 1_000_000 ? brief(value / 1_000_000) + "M" : brief(value / 1_000) + "k";
        }
        return BigDecimal.valueOf(value)
                .round(new MathContext(3))
                .stripTrailingZeros()
                .toPlainString();
    }

    /** A percentile of nothing is reported as 0. */
    static String millis(double value) {
        if (value == 0) {
            return NONE;
        }
        return value < 100 ? format("%.1f ms", value) : count(value) + " ms";
    }

    /** A wait, which may be a few milliseconds or half a minute. */
    static String duration(@Nullable Double seconds) {
        if (seconds == null) {
            return NONE;
        }
        return seconds < 0.9995 ? format("%.0f ms", seconds * 1e3) : format("%.1f s", seconds);
    }

    /** Null stands for a recovery that never came. */
    static String recovery(@Nullable Double seconds) {
        return seconds == null || seconds.isInfinite() ? "not seen" : format("%.1f s", seconds);
    }

    static String ratio(double value) {
        return format("%.2fx", value);
    }

    /** Rounds down, so that 100% means all. */
    static String share(@Nullable Double value) {
        return value == null
                ? NONE
                : BigDecimal.valueOf(value).movePointRight(2).setScale(1, RoundingMode.DOWN) + "%";
    }

    static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    /** Makes any text safe as the content of an HTML or SVG element, or of a quoted attribute. */
    static String escape(String text) {
        return printable(text)
                .replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("\"", "&quot;")
                .replace("'", "&#39;");
    }

    /** Replaces control characters, which XML forbids and a terminal obeys. */
    static String printable(String text) {
        return text.replaceAll("[\\p{Cc}&&[^\\n]]", " ");
    }
}
