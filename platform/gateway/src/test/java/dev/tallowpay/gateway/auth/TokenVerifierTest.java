package dev.tallowpay.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.tallowpay.gateway.auth.TokenVerifier.Check;
import dev.tallowpay.gateway.auth.TokenVerifier.Expired;
import dev.tallowpay.gateway.auth.TokenVerifier.Invalid;
import dev.tallowpay.gateway.auth.TokenVerifier.Valid;
import dev.tallowpay.gateway.kit.Mutations;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TokenVerifierTest {
    private static final byte[] KEY = "k".repeat(64).getBytes(UTF_8);
    private static final Instant NOW = Instant.ofEpochSecond(1_000);
    private static final String HS256 = "{\"alg\":\"HS256\"}";
    private static final String CLAIMS = "{\"sub\":\"shopper:ann\",\"exp\":2000}";

    private List<TokenKeys.Key> keys = List.of(new TokenKeys.Key(1, KEY));
    private final TokenVerifier verifier = new TokenVerifier(new TokenKeys(() -> keys, KEY));

    private Check check(String token) {
        byte[] padded = ("xx" + token + "yy").getBytes(ISO_8859_1);
        return verifier.check(padded, 2, padded.length - 2, NOW.toEpochMilli());
    }

    private static String signed(byte[] header, byte[] claims) {
        Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
        String text = base64.encodeToString(header) + "." + base64.encodeToString(claims);
        return text + "." + base64.encodeToString(Hs256.mac(KEY).doFinal(text.getBytes(UTF_8)));
    }

    private static String signed(String header, String claims) {
        return signed(header.getBytes(UTF_8), claims.getBytes(UTF_8));
    }

    private static String fromLibrary(JWSAlgorithm algorithm, JWTClaimsSet claims) throws Exception {
        SignedJWT token =
                new SignedJWT(new JWSHeader.Builder(algorithm).keyID("1").build(), claims);
        token.sign(new MACSigner(KEY));
        return token.serialize();
    }

    @Test
    void acceptsALibrarysTokenOnlyAsHs256() throws Exception {
        JWTClaimsSet claims = new JWTClaimsSet.Builder()
                .claim("other", Map.of("sub", "operator:root"))
                .subject("merchant:café")
                .issueTime(Date.from(NOW))
                .expirationTime(Date.from(NOW.plusSeconds(1)))
                .build();

        assertThat(check(fromLibrary(JWSAlgorithm.HS256, claims)))
                .isEqualTo(new Valid("merchant:café", 1, 1_001_000, 1_000, false));
        assertThat(check(fromLibrary(JWSAlgorithm.HS512, claims))).isInstanceOf(Invalid.class);
        assertThat(check(new PlainJWT(claims).serialize())).isInstanceOf(Invalid.class);
    }

    @Test
    void aLibraryAcceptsOurs() throws Exception {
        SignedJWT token = SignedJWT.parse(new TokenMint(KEY).mint("shopper:a\"é", NOW));

        assertThat(token.verify(new MACVerifier(KEY))).isTrue();
        assertThat(token.getJWTClaimsSet().getSubject()).isEqualTo("shopper:a\"é");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "tallowpay"           | true
            ["mail","tallowpay"]  | true
            "mail"                | false
            "Tallowpay"           | false
            ["mail"]              | false
            []                    | false
            [["tallowpay"]]       | false
            {"aud":"tallowpay"}   | false
            null                  | false""")
    void aTokenWithAnAudienceMustNameUs(String audience, boolean accepted) {
        Check check = check(signed(HS256, CLAIMS.replace("}", ",\"aud\":" + audience + "}")));

        assertThat(check instanceof Valid).isEqualTo(accepted);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "iat":999.9           | 999  | false
            "iat":1005            | 1005 | false
            "iat":1000000         | 1000000 | false
            "iat":1e12            | 4294967295 | false
            "iat":-1              | 0    | false
            "iat":"999"           | 0    | false
            "scope":"read"        | 0    | true
            "scope":"read write"  | 0    | false
            "scope":"openid read" | 0    | true
            "scope":"reader"      | 0    | false
            "scope":[]            | 0    | false
            "scope":["read"]      | 0    | true
            "scp":"read"          | 0    | true
            "scp":["a","read"]    | 0    | true
            "scp":["read","write"]    | 0 | false
            "scp":"read","scope":"a"  | 0 | true""")
    void readsWhenATokenWasIssuedAndWhetherItMayOnlyRead(String claim, long issuedAtS, boolean readOnly) {
        assertThat(check(signed(HS256, CLAIMS.replace("}", "," + claim + "}"))))
                .isEqualTo(new Valid("shopper:ann", 1, 2_000_000, issuedAtS, readOnly));
    }

    @ParameterizedTest
    @ValueSource(strings = {"7", "null", "true", "{\"read\":true}", "[\"read\",7]", "[[\"read\"]]"})
    void refusesScopesOfAnotherType(String value) {
        for (String name : Scopes.CLAIMS) {
            assertThat(check(signed(HS256, CLAIMS.replace("}", ",\"" + name + "\":" + value + "}"))))
                    .isEqualTo(new Invalid(Scopes.RULE));
        }
    }

    @Test
    void refusesAnOverlongSpellingOfASubject() {
        byte[] claims = CLAIMS.replace("ann", "\u00c1\u00a1nn").getBytes(ISO_8859_1);

        assertThat(check(signed(HS256.getBytes(UTF_8), claims))).isInstanceOf(Invalid.class);
    }

    @Test
    void followsARotationAndAcceptsBothKeysMeanwhile() {
        byte[] next = "n".repeat(32).getBytes(UTF_8);
        String older = signed(HS256, CLAIMS);
        String newer = new TokenMint(next).mint("shopper:ann", Instant.EPOCH, NOW.plusSeconds(1), false);
        assertThat(check(older)).isInstanceOf(Valid.class);
        assertThat(check(newer)).isInstanceOf(Invalid.class);

        keys = List.of(new TokenKeys.Key(2, next), new TokenKeys.Key(1, KEY));
        assertThat(List.of(check(older), check(newer)))
                .containsExactly(new Valid("shopper:ann", 1, 2_000_000), new Valid("shopper:ann", 2, 1_001_000));

        keys = List.of(new TokenKeys.Key(2, next));
        assertThat(check(older)).isInstanceOf(Invalid.class);
        assertThat(check(newer)).isInstanceOf(Valid.class);
    }

    @Test
    void expiresAtExp() {
        assertThat(check(signed(HS256, CLAIMS.replace("2000", "1000.5")))).isInstanceOf(Valid.class);
        assertThat(check(signed(HS256, CLAIMS.replace("2000", "1000")))).isInstanceOf(Expired.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"alg\":\"none\"}", "{}", "{\"alg\":\"HS256\",\"crit\":[\"b64\"]}", "[]"})
    void refusesOtherHeadersEvenWhenSigned(String header) {
        assertThat(check(signed(header, CLAIMS))).isInstanceOf(Invalid.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"sub\":\"shopper:ann\"}",
                "{\"sub\":\"shopper:ann\",\"exp\":\"2000\"}",
                "{\"sub\":\"shopper:ann\",\"exp\":2000,\"nbf\":1001}",
                "{\"sub\":\"ann\",\"exp\":2000}",
                "{\"sub\":\"shopper:\",\"exp\":2000}",
                "{\"exp\":2000}",
                "{\"sub\":\"shopper:ann\",\"exp\":2000}{}",
                "{\"sub\":\"shopper:ann\",\"exp\":2000,\"nbf\":\"1\"}",
                "{\"sub\":\"shopper:ann\",\"exp\":2000"
            })
    void refusesIncompleteClaims(String claims) {
        assertThat(check(signed(HS256, claims))).isInstanceOf(Invalid.class);
    }

    @Property(tries = 20_000, seed = "1")
    void noChangeToATokenIsAccepted(@ForAll Random random) {
        String token = signed(HS256, CLAIMS);
        String changed = new String(Mutations.of(token.getBytes(UTF_8), random), ISO_8859_1);

        assertThat(check(changed) instanceof Valid).isEqualTo(changed.equals(token));
    }

    @Property(tries = 20_000, seed = "2")
    void signedNonsenseSpeaksForNobodyButAParty(@ForAll Random random) {
        byte[] header = HS256.getBytes(UTF_8);
        byte[] claims = CLAIMS.getBytes(UTF_8);
        String token = random.nextBoolean()
                ? signed(Mutations.of(header, random), claims)
                : signed(header, Mutations.of(claims, random));

        if (check(token) instanceof Valid valid) {
            assertThat(valid.subject()).startsWith("shopper:").doesNotContain("\0");
        }
    }
}
