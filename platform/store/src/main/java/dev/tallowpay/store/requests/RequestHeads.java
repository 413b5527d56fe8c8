package dev.tallowpay.store.requests;

import static dev.tallowpay.store.requests.Fields.BYTES;
import static dev.tallowpay.store.requests.Fields.NUMBER;
import static dev.tallowpay.store.requests.Fields.TAG;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.Command;
import dev.tallowpay.store.api.v4.MoveStep;
import dev.tallowpay.store.api.v4.Query;
import dev.tallowpay.store.api.v4.Request;
import dev.tallowpay.store.api.v4.Write;

/** What the first fields of a serialized request say. One that is malformed says nothing. */
public final class RequestHeads {
    private RequestHeads() {}

    /** Whether it must go through the log. */
    public static boolean isCommand(byte[] request) {
        return has(request, Request.COMMAND_FIELD_NUMBER);
    }

    /** Whether it brings other shards' notices or slots. */
    public static boolean isDelivery(byte[] request) {
        return has(request, Request.COMMAND_FIELD_NUMBER, Command.DELIVER_FIELD_NUMBER)
                || has(request, Request.COMMAND_FIELD_NUMBER, Command.MOVE_FIELD_NUMBER, MoveStep.TAKE_FIELD_NUMBER);
    }

    /** Whether its answer must say what the group's clock shows now, which the state of an idle group does not know. */
    public static boolean asksForTheClock(byte[] request) {
        return has(request, Request.QUERY_FIELD_NUMBER, Query.REVOCATIONS_FIELD_NUMBER);
    }

    /** Whether its answer is a whole cart. */
    public static boolean removesFromCart(byte[] request) {
        return has(
                request, Request.COMMAND_FIELD_NUMBER, Command.WRITE_FIELD_NUMBER, Write.REMOVE_FROM_CART_FIELD_NUMBER);
    }

    /** 0 if it is out of range, which makes the request invalid. */
    public static long afterMs(byte[] request) {
        if (RecordLayout.isRecord(request)) {
            FlatCheckout record = RecordLayout.read(request);
            return record == null ? 0 : record.afterMs();
        }
        FieldReader field = new FieldReader(Span.of(request));
        return finds(field, Request.AFTER_MS_FIELD_NUMBER * TAG + NUMBER) && RequestChecks.isTime(field.integer())
                ? field.integer()
                : 0;
    }

    private static boolean has(byte[] request, int... path) {
        FieldReader message = new FieldReader(Span.of(request));
        for (int number : path) {
            if (!finds(message, number * TAG + BYTES)) {
                return false;
            }
            message.enter();
        }
        return true;
    }

    private static boolean finds(FieldReader in, int tag) {
        try {
            while (in.next()) {
                if (in.tag() == tag) {
                    return true;
                }
            }
            return false;
        } catch (IllegalStateException | IndexOutOfBoundsException malformed) {
            return false;
        }
    }
}
