package dev.tallowpay.store.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tallowpay.store.api.v4.Party;
import dev.tallowpay.store.api.v4.Text;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** How format 4 spells parties, texts and serials. */
public final class Names {
    /** The order of rows and of owners in a block. */
    public static final Comparator<String> BY_UTF8 =
            Comparator.comparing(ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

    private static final Pattern UUID_FORM = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
    private static final Pattern BASE64_FORM = Pattern.compile("([A-Za-z0-9_-]{4}){4,}");
    public static final int SERIAL_BYTES = 12;

    private Names() {}

    public static Party shopper(String id) {
        return Party.newBuilder().setShopper(id).build();
    }

    public static Party merchant(String id) {
        return Party.newBuilder().setMerchant(id).build();
    }

    public static Party operator(String id) {
        return Party.newBuilder().setOperator(id).build();
    }

    public static String subject(Party party) {
        return switch (party.getRoleCase()) {
            case SHOPPER -> "shopper:" + party.getShopper();
            case MERCHANT -> "merchant:" + party.getMerchant();
            case OPERATOR -> "operator:" + party.getOperator();
            case OTHER, ROLE_NOT_SET -> party.getOther();
        };
    }

    /** The inverse of {@link #subject}. */
    public static Party party(String subject) {
        String id = subject.substring(subject.indexOf(':') + 1);
        return Stream.of(shopper(id), merchant(id), operator(id))
                .filter(party -> subject(party).equals(subject))
                .findFirst()
                .orElseGet(() -> Party.newBuilder().setOther(subject).build());
    }

    public static int slotOf(Party party) {
        return Placement.slotOf(subject(party));
    }

    public static Text text(String spelling) {
        Text.Builder text = Text.newBuilder();
        if (UUID_FORM.matcher(spelling).matches()) {
            text.setUuid(ByteString.fromHex(spelling.replace("-", "")));
        } else if (BASE64_FORM.matcher(spelling).matches()) {
            text.setBase64Url(ByteString.copyFrom(Base64.getUrlDecoder().decode(spelling)));
        } else {
            text.setUtf8(spelling);
        }
        return text.build();
    }

    public static String spell(Text text) {
        return switch (text.getFormCase()) {
            case UUID -> {
                ByteBuffer bytes = text.getUuid().asReadOnlyByteBuffer();
                yield new UUID(bytes.getLong(), bytes.getLong()).toString();
            }
            case BASE64URL ->
                Base64.getUrlEncoder().encodeToString(text.getBase64Url().toByteArray());
            case UTF8, FORM_NOT_SET -> text.getUtf8();
        };
    }

    public static ByteString serial(Text key) {
        return UnsafeByteOperations.unsafeWrap(serialOfSpelling(spell(key).getBytes(UTF_8)));
    }

    /** The spelling is in UTF-8. */
    public static byte[] serialOfSpelling(byte[] spelling) {
        byte[] text = Arrays.copyOf(spelling, Math.max(spelling.length + 1, ShortSha256.BYTES));
        ShortSha256.ofThisThread().replace(text, spelling.length + 1);
        return Arrays.copyOf(text, SERIAL_BYTES);
    }

    public static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
