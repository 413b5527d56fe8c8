package dev.tallowpay.store.api;

import dev.tallowpay.store.api.v4.Key;
import dev.tallowpay.store.api.v4.Refer;
import dev.tallowpay.store.api.v4.Text;
import java.util.Optional;

/** How a merchant's group knows an operator's key after a {@link Refer}. No caller can spell such a key, which has zero bytes. */
public final class Referrals {
    private static final String GAP = "\0";

    /** A key as its operator spells it. */
    public record Origin(String operator, String key) {}

    private Referrals() {}

    public static Text keyAtMerchant(String operator, Text key) {
        return Names.text(GAP + operator + GAP + Names.spell(key));
    }

    /** With the same fingerprint and request. */
    public static Key keyAtMerchant(String operator, Key key) {
        return key.toBuilder().setText(keyAtMerchant(operator, key.getText())).build();
    }

    /** The name of that key's pledge. It takes the place of an amount, and so has that range. */
    public static long pledgeOf(Text keyAtMerchant) {
        return 1
                + Long.remainderUnsigned(
                        Names.serial(keyAtMerchant).asReadOnlyByteBuffer().getLong(), StoreLimits.AMOUNT);
    }

    /** Empty for a merchant's own key. */
    public static Optional<Origin> originOf(Text keyAtMerchant) {
        String text = keyAtMerchant.getUtf8();
        int gap = text.lastIndexOf(GAP);
        return text.startsWith(GAP) && gap > 0
                ? Optional.of(new Origin(text.substring(1, gap), text.substring(gap + 1)))
                : Optional.empty();
    }
}
