package dev.tallowpay.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.tallowpay.domain.Basket;
import dev.tallowpay.domain.Checkout;
import dev.tallowpay.domain.Item;
import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.Requests;
import dev.tallowpay.rpc.wire.FieldWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Holds the reader against the generated classes and the checks of whole requests. A fingerprint is of these bytes, so another
 * spelling would turn the replays of old keys into mismatches.
 */
class OrderBodyTest {
    private static final ObjectWriter JACKSON = new ObjectMapper().writer();

    private interface Reader {
        Payload read() throws BadRequest;
    }

    private final FieldWriter writer = new FieldWriter();

    @Property(tries = 10_000, seed = "1")
    void aCheckoutHasTheBytesOrTheFaultOfItsMessage(@ForAll Random random) throws IOException {
        Checkout.Builder checkout = Checkout.newBuilder().setBasket(Basket.getDefaultInstance());
        Map<String, Object> json = new HashMap<>();
        if (random.nextInt(4) == 0) {
            json.put("offer", checkout.setOffer("o" + text(random)).getOffer());
        } else {
            checkout.setBasket(basket(random, json)).setExpectedTotal(number(random));
            json.put("expected_total", checkout.getExpectedTotal());
        }
        if (random.nextBoolean()) {
            json.put("reference", checkout.setReference(text(random)).getReference());
        }
        switch (random.nextInt(3)) {
            case 0 ->
                json.put(
                        "clear_cart",
                        checkout.setClearCart(random.nextBoolean()).getClearCart());
            case 1 -> {
                checkout.setClearBought(true);
                json.put("clear_cart", "bought");
            }
            default -> {}
        }
        byte[] body = spell(json, random);

        check(
                Request.newBuilder().setCheckout(checkout).build(),
                () -> OrderBody.ofCheckout(body).asCheckout(writer));
    }

    @Property(tries = 3_000, seed = "2")
    void soHasAQuote(@ForAll Random random) throws IOException {
        Map<String, Object> json = new HashMap<>();
        Request quote = Request.newBuilder().setQuote(basket(random, json)).build();
        byte[] body = spell(json, random);

        check(quote, () -> OrderBody.ofQuote(body).asQuote(writer));
    }

    private static void check(Request expected, Reader reader) {
        try {
            Payload read = reader.read();
            Payload generated = Payload.of(expected);
            assertThat(Requests.fault(expected)).isNull();
            assertThat(read.bytes()).isEqualTo(generated.bytes());
            assertThat(read.merchant().text()).isEqualTo(generated.merchant().text());
            assertThat(read.lines()).isEqualTo(generated.lines());
        } catch (BadRequest bad) {
            assertThat(bad.detail).isEqualTo(Requests.fault(expected));
        }
    }

    private static Basket basket(Random random, Map<String, Object> json) {
        Basket.Builder basket = Basket.newBuilder().setMerchant(text(random));
        List<Object> items = new ArrayList<>();
        for (int lines = random.nextInt(20) == 0 ? random.nextInt(103) : 1 + random.nextInt(4); lines > 0; lines--) {
            Item item = Item.newBuilder()
                    .setSku(text(random))
                    .setQuantity(number(random))
                    .build();
            basket.addItems(item);
            items.add(shuffled(Map.of("sku", item.getSku(), "quantity", item.getQuantity()), random));
        }
        json.put("merchant", basket.getMerchant());
        json.put("items", items);
        return basket.build();
    }

    private static Map<String, Object> shuffled(Map<String, Object> members, Random random) {
        List<String> names = new ArrayList<>(members.keySet().stream().sorted().toList());
        Collections.shuffle(names, random);
        Map<String, Object> result = new LinkedHashMap<>();
        names.forEach(name -> result.put(name, members.get(name)));
        return result;
    }

    private static byte[] spell(Map<String, Object> json, Random random) throws IOException {
        ObjectWriter spaced = random.nextBoolean() ? JACKSON : JACKSON.withDefaultPrettyPrinter();
        return (random.nextBoolean() ? spaced : spaced.with(JsonWriteFeature.ESCAPE_NON_ASCII))
                .writeValueAsBytes(shuffled(json, random));
    }

    private static long number(Random random) {
        return random.nextInt(50) == 0 ? random.nextLong() >> (1 + random.nextInt(63)) : 1 + random.nextInt(10_000);
    }

    /** Now and then it is empty or too long, or has a control character or half a surrogate pair. */
    private static String text(Random random) {
        int kind = random.nextInt(60);
        int length = kind == 0 ? random.nextInt(131) : 1 + random.nextInt(20);
        var points = switch (kind) {
            case 1 -> random.ints(length, 0, 0xa1);
            case 2 -> random.ints(length, 0xd7f0, 0xe010);
            case 3, 4, 5 -> random.ints(length, 0xa0, 0x800);
            case 6 -> random.ints(length, 0xe000, 0x20000);
            default -> random.ints(length, ' ', '~' + 1);
        };
        return points.mapToObj(Character::toString).collect(Collectors.joining());
    }
}
