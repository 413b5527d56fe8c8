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
import dev.tallowpay.store.api.v4.Warrant;
import dev.tallowpay.store.requests.Fields;
import dev.tallowpay.store.requests.FlatWarrant;
import dev.tallowpay.store.requests.InvalidRequest;
import dev.tallowpay.store.requests.Parties;
import dev.tallowpay.store.requests.RequestChecks;
import dev.tallowpay.store.requests.Step;
import org.jspecify.annotations.Nullable;

/**
 * Whether a write's token and offer still hold. A gateway's copy of that may be old, and only saves work. Every shard has its
 * own list of revoked operators, so that no checkout waits for an operator's shard. See journal/warrants.md.
 */
public record Warrants(RevokedTokens revoked, GroupRecord.Builder group, Step step) {
    /** A write reaches its shard within its deadline of 30 s. */
    private static final long LONGEST_WAY_MS = 31_000;

    /** One that is ended for its date is noted, so that it stays so when that date comes. */
    boolean endsToken(byte[] owner, @Nullable FlatWarrant warrant) {
        if (warrant == null || (!warrant.ahead() && revoked.isClearOf(owner, warrant.issuedS()))) {
            return false;
        }
        Token.Standing standing = revoked.standing(owner, warrant.issuedS());
        if (standing == Token.Standing.LATER
                && warrant.ahead()
                && RevocationLists.isAhead(warrant.issuedS(), step.clockMs())) {
            revoked.endToken(owner, warrant.issuedS());
            return true;
        }
        return standing == Token.Standing.REVOKED;
    }

    /** The time by which a revocation is dated. A shard whose clock is not that of most others has no say. */
    long clockMsFor(Warrant revoker) {
        long leadMs = step.clockMs() - revoker.getClockMs();
        return revoker.getClockMs() <= 0 || (leadMs >= 0 && leadMs <= LONGEST_WAY_MS)
                ? step.clockMs()
                : RequestChecks.checkTime(revoker.getClockMs());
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
        RevocationList merged =
                RevocationLists.merge(group.getRevokedOperators(), operators, RevocationLists.MOST_OPERATORS);
        if (!merged.equals(group.getRevokedOperators())) {
            group.setRevokedOperators(merged);
            revoked.numberAChange();
        }
    }
}
