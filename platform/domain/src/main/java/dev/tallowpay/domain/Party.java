package dev.tallowpay.domain;

import static dev.tallowpay.store.api.v4.Party.MERCHANT_FIELD_NUMBER;
import static dev.tallowpay.store.api.v4.Party.OPERATOR_FIELD_NUMBER;
import static dev.tallowpay.store.api.v4.Party.SHOPPER_FIELD_NUMBER;
import static java.util.Objects.requireNonNull;

import dev.tallowpay.rpc.wire.FieldWriter;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The kinds of caller. A subject, such as {@code shopper:ann}, is a kind and an id, and owns its data in the store. */
@SuppressWarnings("ImmutableEnumChecker") // Nobody changes a span's array.
public enum Party {
    SHOPPER(SHOPPER_FIELD_NUMBER),
    MERCHANT(MERCHANT_FIELD_NUMBER),
    OPERATOR(OPERATOR_FIELD_NUMBER);

    private static final Party[] ALL = values();

    private final String prefix = name().toLowerCase(Locale.ROOT) + ":";
    private final Span prefixInUtf8 = Span.of(prefix);

    private final int storeField;

    Party(int storeField) {
        this.storeField = storeField;
    }

    /** Writes a caller's subject as the store names it. */
    static FieldWriter write(FieldWriter out, int field, Span subject) {
        Party kind = SHOPPER.isKindOf(subject) ? SHOPPER : MERCHANT.isKindOf(subject) ? MERCHANT : OPERATOR;
        return out.begin(field).presentSpan(kind.storeField, kind.id(subject)).end();
    }

    /** Null if the subject names no kind. */
    public static @Nullable Party of(String subject) {
        for (Party party : ALL) {
            if (subject.startsWith(party.prefix)) {
                return party;
            }
        }
        return null;
    }

    /** The subject must name a kind. */
    public static dev.tallowpay.store.api.v4.Party inStore(String subject) {
        Party kind = requireNonNull(of(subject));
        return switch (kind) {
            case SHOPPER -> Names.shopper(kind.id(subject));
            case MERCHANT -> Names.merchant(kind.id(subject));
            case OPERATOR -> Names.operator(kind.id(subject));
        };
    }

    public String subject(String id) {
        return prefix + id;
    }

    /** The id within a subject of this kind. */
    public String id(String subject) {
        return subject.substring(prefix.length());
    }

    public boolean isKindOf(Span subject) {
        return subject.startsWith(prefixInUtf8);
    }

    public Span subject(Span id) {
        return prefixInUtf8.plus(id);
    }

    public Span id(Span subject) {
        return subject.skip(prefixInUtf8.length());
    }
}
