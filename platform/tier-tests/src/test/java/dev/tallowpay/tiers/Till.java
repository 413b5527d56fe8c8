package dev.tallowpay.tiers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallowpay.domain.Request;
import dev.tallowpay.store.api.v4.Warrant;
import java.io.IOException;

/** A shop whose writes have warrants, as a gateway gives them. */
abstract class Till extends Shop {
    static final int KEY = 1;

    final String staff = world.subjectOn(0, "operator:staff");

    private int keys;

    Till() throws IOException {}

    long nowS() {
        return world.nowMs() / 1_000;
    }

    static Request.Builder issued(long issuedS, Request.Builder write) {
        return write.setWarrant(Warrant.newBuilder().setIssuedS((int) issuedS));
    }

    Request.Builder purchase(String buyer, long issuedS) {
        return issued(issuedS, Calls.checkout(buyer, newKey(), merchant, "tea", 1, 100));
    }

    Request.Builder offer(String buyer, String operator, long operatorsIssuedS, int key) {
        return offer(buyer, operator, operatorsIssuedS, key, world.nowMs() + 900_000);
    }

    Request.Builder offer(String buyer, String operator, long operatorsIssuedS, int key, long expiresMs) {
        Request.Builder offered = Calls.offered(purchase(buyer, 0), operator, 0, expiresMs);
        offered.getWarrantBuilder().setOfferKey(key).setOfferIssuedS((int) operatorsIssuedS);
        return offered;
    }

    Request.Builder revocation(String subject) {
        return issued(0, Calls.revoke(staff, newKey(), subject));
    }

    void revoke(String subject) {
        assertThat(World.answer(world.attemptAndAwaitCredit(revocation(subject)))
                        .hasRevoked())
                .isTrue();
    }

    private String newKey() {
        return "k" + keys++;
    }
}
