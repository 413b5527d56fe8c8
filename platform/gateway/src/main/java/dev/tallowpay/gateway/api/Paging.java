package dev.tallowpay.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.domain.Limits;
import dev.tallowpay.domain.Page;
import dev.tallowpay.domain.ProductPage;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;

/** Reads the query of a list. A parameter that is empty counts as left out. */
final class Paging {
    private Paging() {}

    static Page.Builder history(Target target) throws BadRequest {
        Map<String, String> parameters = target.parameters();
        HistoryCursor after =
                HistoryCursor.parse(parameters.getOrDefault("after", "")).orElseThrow(Paging::badCursor);
        boolean newestFirst = switch (parameters.getOrDefault("order", "")) {
            case "", "oldest" -> false;
            case "newest" -> true;
            default -> throw Problem.INVALID_FIELD.because("order must be oldest or newest");
        };
        return Page.newBuilder()
                .setAfter(after.sequence())
                .setAfterDigest(after.digest())
                .setLimit(limit(parameters))
                .setNewestFirst(newestFirst);
    }

    static ProductPage.Builder products(Target target) throws BadRequest {
        Map<String, String> parameters = target.parameters();
        return ProductPage.newBuilder()
                .setAfter(skuIn(parameters.getOrDefault("after", "")))
                .setLimit(limit(parameters));
    }

    static Duration longestWait(Target target) throws BadRequest {
        long millis = number(target.parameters(), "wait_ms", 0);
        if (millis < 0 || millis > Api.MAX_BUDGET.toMillis()) {
            throw Problem.INVALID_FIELD.because("wait_ms must be from 0 to " + Api.MAX_BUDGET.toMillis());
        }
        return Duration.ofMillis(millis);
    }

    /** Unlike the SKU itself, this can go into a query as it is. */
    static String cursorAfter(String sku) {
        return HexFormat.of().formatHex(sku.getBytes(UTF_8));
    }

    private static String skuIn(String cursor) throws BadRequest {
        boolean hex = cursor.length() % 2 == 0
                && cursor.length() <= 2 * Limits.MAX_SKU_BYTES
                && cursor.chars().allMatch(HexFormat::isHexDigit);
        String sku = hex ? new String(HexFormat.of().parseHex(cursor), UTF_8) : "";
        if (!cursorAfter(sku).equals(cursor) || sku.chars().anyMatch(Character::isISOControl)) {
            throw badCursor();
        }
        return sku;
    }

    private static int limit(Map<String, String> parameters) {
        return (int) Math.min(number(parameters, "limit", Limits.DEFAULT_PAGE), Integer.MAX_VALUE);
    }

    private static long number(Map<String, String> parameters, String name, long ifAbsent) {
        String text = parameters.getOrDefault(name, "");
        return text.isEmpty() ? ifAbsent : Texts.wholeNumber(text);
    }

    static BadRequest badCursor() {
        return Problem.INVALID_FIELD.because("after must be the cursor that an earlier page gave as next");
    }
}
