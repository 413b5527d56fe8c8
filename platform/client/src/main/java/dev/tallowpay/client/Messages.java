package dev.tallowpay.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the API takes and returns. Money is whole minor units; times are ISO 8601, in UTC. */
public final class Messages {
    private Messages() {}

    public record Item(String sku, long quantity) {}

    /** Products of one merchant, to be quoted or paid for. */
    public record Basket(String merchant, List<Item> items) {}

    public record Price(String sku, long price, String requestId) {}

    public record QuotedItem(String sku, long quantity, long price) {}

    public record Quote(long total, List<QuotedItem> items) {}

    public record CartLine(String merchant, String sku, long quantity) {}

    public record CartAddition(String merchant, String sku, long added, String requestId) {}

    public record Cart(List<CartLine> items) {}

    public record Receipt(String orderId, long total, String requestId) {}

    public record Refund(String orderId, long amount, String requestId) {}

    public record TopUp(String shopper, long amount, String requestId) {}

    public record Account(long balance) {}

    /** The id by which top-ups and baskets name a caller who has signed in at a provider. Null for any other. */
    public record AccountId(@Nullable String id) {}

    public record Order(String orderId, String shopper, String merchant, long total, String time) {}

    /** A page, oldest first. Pass {@code next} for the following page, or to poll once there is no more. */
    public record Orders(List<Order> orders, String next, boolean more) {}

    /**
     * One change to the caller's balance.
     *
     * @param type {@code order}, {@code refund} or {@code top_up}
     */
    public record Event(
            long sequence,
            String type,
            long change,
            String counterparty,
            @Nullable String orderId,
            String time) {}

    /** A page, oldest first. Pass {@code next} for the following page, or to poll once there is no more. */
    public record Events(List<Event> events, String next, boolean more) {}

    /**
     * The fate of a key.
     *
     * @param state {@code applied}, {@code not_applied} or {@code open}
     */
    public record KeyState(String state, @Nullable String requestId) {}

    /**
     * Why a call was not applied.
     *
     * @param status 0 if there was no answer
     * @param code the API's name for the problem; {@code no_answer} if there was none, {@code
     *     unreadable_answer} if it was not the API's, and {@code no_token} if the token supplier threw
     * @param detail for people; empty if a proxy gave none
     * @param total for {@code total_differs}, the total at the prices of that moment
     */
    public record Problem(
            int status,
            String code,
            String detail,
            @Nullable Long total) {
        public Problem {
            detail = Objects.requireNonNullElse(detail, "");
        }
    }
}
