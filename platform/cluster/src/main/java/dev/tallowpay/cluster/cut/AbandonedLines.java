package dev.tallowpay.cluster.cut;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.Referrals;
import dev.tallowpay.store.api.v4.CartLine;
import dev.tallowpay.store.api.v4.Checkout;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.KeyStatus;
import dev.tallowpay.store.api.v4.OrderId;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Product;
import dev.tallowpay.store.api.v4.Terms;
import dev.tallowpay.store.api.v4.Write;
import dev.tallowpay.store.backup.AbandonedLog;
import dev.tallowpay.store.backup.AbandonedWrite;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A file with a line of JSON for each abandoned write. docs/disasters.md describes the fields. */
final class AbandonedLines implements AbandonedLog.Reader, Closeable {
    /** With nothing but ASCII, no caller's text can end a line, or steer a terminal. */
    private static final ObjectMapper JSON =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    private static final String UNKNOWN = "unknown";
    private static final String REFERRED = "referred";

    private final Writer out;
    private final KeptHistory kept;
    private final OrderNames orders;
    private final List<AbandonedWrite> waiting = new ArrayList<>();
    private long writes;
    private boolean whole = true;

    AbandonedLines(Path file, KeptHistory kept, OrderNames orders) throws IOException {
        this.orders = orders;
        out = Files.newBufferedWriter(file);
        this.kept = kept;
    }

    long writes() {
        return writes;
    }

    boolean isWhole() {
        return whole;
    }

    @Override
    public void take(AbandonedWrite write) throws IOException {
        writes++;
        waiting.add(write);
        if (waiting.size() == KeptHistory.AT_ONCE) {
            finish();
        }
    }

    @Override
    public void miss(String reason) throws IOException {
        whole = false;
        finish();
        print(JSON.createObjectNode().put("unreadable", reason));
    }

    /** Writes the lines that wait for their keys to be looked up. */
    void finish() throws IOException {
        Map<Write, KeyStatus> keys =
                kept.keysOf(waiting.stream().map(AbandonedWrite::write).toList());
        for (AbandonedWrite write : waiting) {
            print(lineOf(write, keys.get(write.write())));
        }
        waiting.clear();
    }

    @Override
    public void close() throws IOException {
        out.close();
    }

    private void print(ObjectNode line) throws IOException {
        out.write(spell(line));
    }

    static String spell(ObjectNode line) throws IOException {
        return JSON.writeValueAsString(line) + "\n";
    }

    private ObjectNode lineOf(AbandonedWrite abandoned, @Nullable KeyStatus kept) {
        Write write = abandoned.write();
        Optional<Referrals.Origin> origin = Referrals.originOf(write.getKey().getText());
        ObjectNode line = JSON.createObjectNode()
                .put("time", Instant.ofEpochMilli(abandoned.timeMs()).toString())
                .put("group", abandoned.group())
                .put(
                        "owner",
                        Names.subject(origin.map(key -> Names.operator(key.operator()))
                                .orElse(write.getOwner())))
                .put(
                        "key",
                        origin.map(Referrals.Origin::key)
                                .orElse(Names.spell(write.getKey().getText())))
                .put("request_id", Names.spell(write.getKey().getRequestId()))
                .put("kind", nameOf(write.getKindCase()))
                .put(
                        "outcome",
                        abandoned.decision().map(AbandonedLines::outcomeOf).orElse(UNKNOWN))
                .put("kept", kept == null ? UNKNOWN : stateOf(kept));
        if (kept != null && kept.hasRequestId()) {
            line.put("kept_request_id", Names.spell(kept.getRequestId()));
        }
        abandoned.amount().ifPresent(amount -> line.put("amount", amount));
        describe(write, line);
        return line;
    }

    private void describe(Write write, ObjectNode line) {
        Party owner = write.getOwner();
        switch (write.getKindCase()) {
            case CHECKOUT -> checkout(write, line);
            case TOP_UP ->
                payment(owner, Names.shopper(write.getTopUp().getShopper()), line)
                        .put("reference", write.getTopUp().getReference());
            case PAYOUT ->
                payment(owner, Names.operator(write.getPayout().getOperator()), line)
                        .put("reference", write.getPayout().getReference());
            case REFUND ->
                payment(owner, order(owner, write.getRefund().getOrder(), line), line)
                        .put("reference", write.getRefund().getReference());
            case CAPTURE -> payment(order(owner, write.getCapture().getOrder(), line), owner, line);
            case VOID_HOLD -> payment(owner, order(owner, write.getVoidHold(), line), line);
            case REFER -> payment(owner, Names.merchant(write.getRefer().getMerchant()), line);
            case FUND -> {
                order(owner, write.getFund().getOrder(), line);
                payment(Names.operator(write.getFund().getOperator()), owner, line)
                        .put("reference", write.getFund().getReference());
            }
            case REVOKE -> line.put("subject", Names.subject(write.getRevoke()));
            case PUT_PRODUCT -> product(write.getPutProduct(), line);
            case CHANGE_PRICE ->
                line.put("sku", write.getChangePrice().getSku())
                        .put("price", write.getChangePrice().getPrice());
            case CHANGE_STOCK ->
                line.put("sku", write.getChangeStock().getSku())
                        .put("change", write.getChangeStock().getChange());
            case REMOVE_PRODUCT -> line.put("sku", write.getRemoveProduct());
            case ADD_TO_CART -> cartLine(write.getAddToCart(), line);
            case SET_CART_LINE -> cartLine(write.getSetCartLine(), line);
            case REMOVE_FROM_CART -> cartLine(write.getRemoveFromCart(), line);
            default -> {} // The key is all there is to it.
        }
    }

    private void checkout(Write write, ObjectNode line) {
        Checkout checkout = write.getCheckout();
        Party merchant = Names.merchant(checkout.getMerchant());
        OrderId order = OrderId.newBuilder()
                .setShopper(write.getOwner().getShopper())
                .setSerial(Names.serial(write.getKey().getText()))
                .build();
        ArrayNode items = payment(order(merchant, order, line), merchant, line)
                .put("reference", checkout.getReference())
                .putArray("items");
        checkout.getLinesList()
                .forEach(item -> items.addObject()
                        .put("sku", item.getSku())
                        .put("quantity", item.getQuantity())
                        .put("price", item.getPrice()));
        if (checkout.hasTerms()) {
            terms(checkout.getTerms(), line);
        }
    }

    private static void terms(Terms terms, ObjectNode line) {
        ArrayNode adjustments = line.put("operator", terms.getOperator())
                .put("fee", terms.getFee())
                .put("funding", terms.getCard() ? "card" : "balance")
                .putArray("adjustments");
        terms.getAdjustmentsList()
                .forEach(each -> adjustments
                        .addObject()
                        .put("kind", nameOf(each.getKind()))
                        .put("amount", each.getAmount()));
    }

    private static ObjectNode payment(Party from, Party to, ObjectNode line) {
        return line.put("from", Names.subject(from)).put("to", Names.subject(to));
    }

    /** Adds its id, and returns its shopper. */
    private Party order(Party merchant, OrderId order, ObjectNode line) {
        line.put("order_id", orders.of(merchant, order));
        return Names.shopper(order.getShopper());
    }

    private static void product(Product product, ObjectNode line) {
        line.put("sku", product.getSku()).put("price", product.getPrice()).put("hold_s", product.getHoldS());
        if (product.hasStock()) {
            line.put("stock", product.getStock());
        }
    }

    private static void cartLine(CartLine item, ObjectNode line) {
        line.put("merchant", item.getMerchant()).put("sku", item.getSku()).put("quantity", item.getQuantity());
    }

    private static String stateOf(KeyStatus key) {
        return key.getReferredTo().isEmpty() ? nameOf(key.getState()) : REFERRED;
    }

    private static String outcomeOf(Decision decision) {
        if (decision.getApplied().hasReferredTo()) {
            return REFERRED;
        }
        return nameOf(decision.hasApplied() ? KeyStatus.State.APPLIED : KeyStatus.State.NOT_APPLIED);
    }

    private static String nameOf(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
