package dev.tallowpay.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Signs offers, and checks them. An offer's text is its content and the signature of that, each in base64url, with a dot between.
 *
 * <p>Each token key yields one key for offers, so both rotate together, and neither signature can pass for the other. Not thread-safe.
 */
public final class OfferSeals {
    /** It has no dot, so no token's signature is ever that of this text. */
    private static final String PURPOSE = "tallowpay offers 1";

    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    private final Supplier<List<TokenKeys.Key>> accepted;
    private List<TokenKeys.Key> keys = List.of();
    private List<Mac> signers = List.of();

    /**
     * An offer's content.
     *
     * @param keyVersion of the token key that signed it; 0 if it was altered or made up, or if that key has been retired
     */
    @SuppressWarnings("ArrayRecordComponent") // Handed on, and never compared.
    public record Unsealed(byte[] content, int keyVersion) {
        public boolean genuine() {
            return keyVersion != 0;
        }
    }

    public OfferSeals(TokenKeys keys) {
        accepted = keys.accepted();
    }

    public String seal(byte[] content) {
        byte[] spelled = ENCODER.encode(content);
        return new String(spelled, US_ASCII) + "."
                + ENCODER.encodeToString(signers().getFirst().doFinal(spelled));
    }

    /** Null if the text does not have an offer's form. */
    public @Nullable Unsealed unseal(String offer) {
        // A plain copy, where ASCII would be searched first. No other byte is base64.
        byte[] text = offer.getBytes(ISO_8859_1);
        int dot = offer.indexOf('.');
        if (dot < 0 || text.length != offer.length()) {
            return null;
        }
        try {
            return new Unsealed(Base64.getUrlDecoder().decode(Arrays.copyOf(text, dot)), signerOf(text, dot));
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** Both parts count as they are spelled, which leaves an offer only one spelling. */
    private int signerOf(byte[] text, int dot) {
        byte[] signature = Arrays.copyOfRange(text, dot + 1, text.length);
        List<Mac> current = signers();
        for (int at = 0; at < current.size(); at++) {
            Mac signer = current.get(at);
            signer.update(text, 0, dot);
            if (MessageDigest.isEqual(ENCODER.encode(signer.doFinal()), signature)) {
                return keys.get(at).version();
            }
        }
        return 0;
    }

    @SuppressWarnings("ReferenceEquality") // The list is replaced when the keys change.
    private List<Mac> signers() {
        List<TokenKeys.Key> current = accepted.get();
        if (current != keys) {
            keys = current;
            signers = current.stream().map(OfferSeals::signerFrom).toList();
        }
        return signers;
    }

    private static Mac signerFrom(TokenKeys.Key key) {
        String scope = key.offerScope() == 0 ? "" : " " + key.offerScope();
        return Hs256.mac(Hs256.mac(key.secret()).doFinal((PURPOSE + scope).getBytes(US_ASCII)));
    }
}
