package dev.tallowpay.store.model;

import dev.tallowpay.store.api.v4.Answer;
import dev.tallowpay.store.api.v4.Applied;
import dev.tallowpay.store.api.v4.Decision;
import dev.tallowpay.store.api.v4.Decline;
import dev.tallowpay.store.api.v4.Rejection;

/** The three ways in which a write can end. */
final class Answers {
    static final Answer APPLIED = applied(Applied.newBuilder());

    private Answers() {}

    static Answer applied(Applied.Builder result) {
        return decided(Decision.newBuilder().setApplied(result));
    }

    static Answer declined(Decline.Reason reason) {
        return declined(Decline.newBuilder().setReason(reason).build());
    }

    static Answer declined(Decline decline) {
        return decided(Decision.newBuilder().setDeclined(decline));
    }

    static Answer decided(Decision.Builder decision) {
        return Answer.newBuilder().setDecision(decision).build();
    }

    static Answer rejected(Rejection.Reason reason) {
        return rejected(Rejection.newBuilder().setReason(reason).build());
    }

    static Answer rejected(Rejection rejection) {
        return Answer.newBuilder().setRejection(rejection).build();
    }
}
