package dev.tallowpay.store.commands;

import com.google.protobuf.ByteString;
import dev.tallowpay.rpc.wire.Span;
import dev.tallowpay.store.api.Names;
import dev.tallowpay.store.api.RevocationLists;
import dev.tallowpay.store.api.v4.EndOffers;
import dev.tallowpay.store.api.v4.GroupRecord;
import dev.tallowpay.store.api.v4.Rejection;
import dev.tallowpay.store.api.v4.RevocationList;
import dev.tallowpay.store.api.v4.Token;
import dev.tallowpay.store.requests.Fields;
import dev.tallowpay.store.requests.FlatWarrant;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.Step;
import org.jspecify.annotations.Nullable;

/**
 * Whether a write's token and offer still hold. A gateway's copy of that may be old, and only saves work. Every shard has its
 * own list of revoked operators, so that no checkout waits for an operator's shard. See journal/warrants.md.
 */
public record Warrants(RevokedTokens revoked, GroupRecord.Builder group, Step step) {
    /** The list is in every flush and every grant of slots. Part of the on-disk format. */
    static final int MOST_OPERATORS = 1024;

    /** One that is ended for its date is noted, so that it stays so when that date comes. */
    boolean endsToken(byte[] owner, @Nullable FlatWarrant warrant) {
        if (warrant == null || revoked.isClearOf(owner, warrant.issuedS(), step.clockMs())) {
            return false;
        }
        Token.Standing standing = revoked.standing(owner, warrant.issuedS());
        if (standing == Token.Standing.LATER && RevocationLists.isAhead(warrant.issuedS(), step.clockMs())) {
            revoked.endToken(owner, warrant.issuedS());
            return true;
        }
        return standing == Token.Standing.REVOKED;
    }

    /** Null if there is none, or no offer. The operator is given by its id. */
    Rejection.@Nullable Reason objectionToOffer(Span operator, @Nullable FlatWarrant warrant) {
        if (warrant == null || warrant.offerKey() == 0 || operator.length() == 0) {
            return null;
        }
        if (warrant.offerKey() < group.getTokenKeyFloor()) {
            return Rejection.Reason.INVALID_OFFER;
        }
        RevocationList operators = group.getRevokedOperators();
        long issuedS = warrant.offerIssuedS();
        if (issuedS >= RevocationLists.latestS(operators)) {
            return null;
        }
        if (issuedS < RevocationLists.revokedBeforeS(operators, RevocationLists.NONE_SPILLED, operator.text())) {
            return Rejection.Reason.INVALID_OFFER;
        }
        return issuedS < operators.getSpilledBeforeS() && !warrant.offerVouched()
                ? Rejection.Reason.OFFER_UNVOUCHED
                : null;
    }

    void endOffers(EndOffers end) {
        Parties.keyOf(Names.operator(end.getOperator()));
        add(RevocationLists.of(end.getOperator(), end.getBeforeS()));
    }

    /** For a grant of slots. */
    ByteString revokedOperators() {
        return group.getRevokedOperators().toByteString();
    }

    void adopt(ByteString granted) {
        RevocationList list = Fields.parse(RevocationList.parser(), granted.toByteArray());
        InvalidRequest.unless(list.getSubjectsCount() == list.getBeforeSCount(), "a list of revocations is uneven");
        add(list);
    }

    private void add(RevocationList operators) {
        if (RevocationLists.latestS(operators) > 0) {
            group.setRevokedOperators(RevocationLists.merge(group.getRevokedOperators(), operators, MOST_OPERATORS));
        }
    }
}
