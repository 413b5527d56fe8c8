package com.example.smallshop;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallowpay.client.Call;
import dev.tallowpay.client.ClientSettings;
import dev.tallowpay.client.Messages.Basket;
import dev.tallowpay.client.Messages.Checkout;
import dev.tallowpay.client.Messages.Event;
import dev.tallowpay.client.Messages.Events;
import dev.tallowpay.client.Messages.Item;
import dev.tallowpay.client.Messages.Order;
import dev.tallowpay.client.Messages.Product;
import dev.tallowpay.client.Messages.Receipt;
import dev.tallowpay.client.Result;
import dev.tallowpay.client.TallowpayClient;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/**
 * A day of a shop that has three teapots. Every key follows from what it is for, so after a crash the same day is
 * run again: what was done replays, and the rest is finished.
 */
public final class SmallShop implements Callable<Void> {
    private static final long PRICE = 2_500;
    private static final List<String> SHOPPERS = List.of("ann", "bo", "cy", "di");
    private static final long FIRST_PAUSE_MS = 100;
    private static final long LONGEST_PAUSE_MS = 30_000;

    private final URI gateway;
    private final String day;
    private final UnaryOperator<String> tokenOfSubject;
    private final PrintStream out;
    private final TallowpayClient bank;
    private final TallowpayClient shop;
    private final Map<String, TallowpayClient> shoppers = new HashMap<>();

    /** Each day has parties of its own. */
    public SmallShop(URI gateway, String day, UnaryOperator<String> tokenOfSubject, PrintStream out) {
        this.gateway = gateway;
        this.day = day;
        this.tokenOfSubject = tokenOfSubject;
        this.out = out;
        bank = signIn("operator:" + id("bank"));
        shop = signIn("merchant:" + id("shop"));
        SHOPPERS.forEach(name -> shoppers.put(name, signIn("shopper:" + id(name))));
    }

    public static void main(String[] args) throws InterruptedException {
        if (args.length != 2 && args.length != 3) {
            System.err.println("usage: SmallShop GATEWAY_URL CLUSTER_DIR [DAY], from the folder that has ./tallowpay");
            System.exit(2);
        }
        String day = args.length == 3 ? args[2] : "day1";
        new SmallShop(URI.create(args[0]), day, subject -> token(args[1], subject), System.out).call();
    }

    @Override
    public Void call() throws InterruptedException {
        var teapot = new Product("teapot", PRICE).withStock(3).withHold(Duration.ofHours(1));
        finish(shop.putProduct(teapot).withKey("list")).orElseThrow();
        Map<String, String> orderIds = new LinkedHashMap<>();
        for (String name : SHOPPERS) {
            serve(name).value().ifPresent(receipt -> orderIds.put(name, receipt.orderId()));
        }
        ship(orderIds.size());
        if (orderIds.containsKey("ann")) {
            finish(shop.refund(orderIds.get("ann"), 500, "a chipped lid").withKey("lid"))
                    .value()
                    .ifPresent(refund -> out.println("refunded 500"));
        }
        long takings = 0;
        for (String name : SHOPPERS) {
            long spent = orderIds.containsKey(name) ? keptOf(orderIds.get(name)) : 0;
            payOut(name, shoppers.get(name), PRICE - spent);
            takings += spent;
        }
        payOut("the shop", shop, takings);
        return null;
    }

    /** The card processor has confirmed a charge. Its id is the key, so a notice that comes twice credits once. */
    private Result<Receipt> serve(String name) throws InterruptedException {
        String charge = "charge-" + name;
        finish(bank.topUp(id(name), PRICE, charge).withKey(charge)).orElseThrow();

        var basket = new Basket(id("shop"), List.of(new Item("teapot", 1)));
        var checkout = new Checkout(basket, PRICE).withReference("for " + name);
        Result<Receipt> paid = finish(shoppers.get(name).checkout(checkout).withKey(charge));
        paid.problem().ifPresent(problem -> out.println(name + " gets no teapot: " + problem.code()));
        return paid;
    }

    /**
     * An event only says which order to look at. A hold is captured before its goods leave, since it may have expired.
     * A real shop would store the cursor, and its warehouse would go by the order's id.
     */
    private void ship(int orders) throws InterruptedException {
        Map<String, Order> ended = new LinkedHashMap<>();
        for (String cursor = TallowpayClient.FROM_START; ended.size() < orders; ) {
            Events page = finish(shop.awaitEvents(cursor, 100, Duration.ofSeconds(10)))
                    .orElseThrow();
            for (Event event : page.events()) {
                String orderId = event.orderId();
                if (orderId == null || ended.containsKey(orderId)) {
                    continue;
                }
                Order order = finish(shop.order(orderId)).orElseThrow();
                switch (order.state()) {
                    case "unfunded" -> {} // A capture would be declined for good. Its funding brings another event.
                    case "held" -> finish(shop.capture(orderId, order.total()).withKey("capture-" + orderId));
                    default -> ended.put(orderId, order);
                }
            }
            cursor = page.next();
        }
        ended.values().stream()
                .filter(order -> order.state().equals("paid"))
                .forEach(
                        order -> out.println("shipped a " + order.items().get(0).sku() + " " + order.reference()));
    }

    private long keptOf(String orderId) throws InterruptedException {
        Order order = finish(shop.order(orderId)).orElseThrow();
        return order.captured() - order.refunded();
    }

    /** The operator sees the payout among its events, and makes the bank transfer or the card's refund. */
    private void payOut(String name, TallowpayClient party, long amount) throws InterruptedException {
        if (amount == 0) {
            return;
        }
        // What a hold gives back can still be on its way, and a payout without the money is declined for good.
        while (finish(party.account()).orElseThrow().balance() < amount
                && finish(party.lookUpKey("payout")).orElseThrow().state().equals("open")) {
            Thread.sleep(FIRST_PAUSE_MS);
        }
        finish(party.payout(id("bank"), amount, "for " + name).withKey("payout"))
                .orElseThrow();
        out.println("paid out " + amount + " to " + name);
    }

    /** Sends it until it is settled. It closes no key: a card that was charged could then never be credited. */
    private static <T> Result<T> finish(Call<T> call) throws InterruptedException {
        for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
            Result<T> result = call.send();
            if (result.outcome().settled()) {
                return result;
            }
            int status = result.problem().orElseThrow().status();
            if (status >= 400 && status < 500 && status != 408 && status != 429) {
                throw new IllegalStateException(
                        "mend this, and run the day again: " + result.problem().orElseThrow());
            }
            Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMs, 2 * pauseMs));
        }
    }

    private String id(String name) {
        return name + "-" + day;
    }

    private TallowpayClient signIn(String subject) {
        String token = tokenOfSubject.apply(subject);
        return new TallowpayClient(ClientSettings.of(List.of(gateway), () -> token));
    }

    private static String token(String clusterDir, String subject) {
        try {
            Process command = new ProcessBuilder("./tallowpay", "token", "--dir", clusterDir, subject)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            String token = new String(command.getInputStream().readAllBytes(), UTF_8).strip();
            if (command.onExit().join().exitValue() != 0) {
                throw new IOException("got no token for " + subject);
            }
            return token;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
