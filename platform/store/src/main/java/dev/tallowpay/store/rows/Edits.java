package dev.tallowpay.store.rows;

import dev.tallowpay.rpc.wire.FieldReader;
import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.v4.EditsRecord;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EditsRecord} with its parts left as they are, so that changing one parses neither.
 *
 * @param cart null if the owner has never had one
 */
public record Edits(@Nullable Span cart, Span keyFilter) {
    public static Edits of(byte[] row) {
        Span cart = null;
        Span keyFilter = Span.EMPTY;
        for (FieldReader in = new FieldReader(Span.of(row)); in.next(); ) {
            if (in.number() == EditsRecord.CART_FIELD_NUMBER) {
                cart = in.span();
            } else {
                keyFilter = in.span();
            }
        }
        return new Edits(cart, keyFilter);
    }

    public Span cartOrEmpty() {
        return cart == null ? Span.EMPTY : cart;
    }

    public byte[] toRow(FieldWriter out) {
        if (cart != null) {
            out.presentSpan(EditsRecord.CART_FIELD_NUMBER, cart);
        }
        return out.span(EditsRecord.KEY_FILTER_FIELD_NUMBER, keyFilter).finish();
    }
}
