package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.InnerBudget;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.Visit;

/** Believes the marks on a call, holds retries to its share, and books nobody. */
final class InnerDesk implements Desk {
    private final double ownShare;
    private final InnerBudget budget;
    private volatile double share;

    InnerDesk(double ownShare, Clock clock) {
        this.ownShare = ownShare;
        this.budget = new InnerBudget(clock);
        this.share = ownShare;
    }

    @Override
    public Visit recognise(Request request) {
        return request.number() > 1 ? Visit.BOOKED : Visit.FIRST;
    }

    @Override
    public Reception.Entry admit(Request request, Visit visit, int inFlight) {
        if (!budget.admits(visit != Visit.FIRST, request.probe(), ownShare)) {
            return Reception.Entry.REFUSED;
        }
        return request.probe() ? Reception.Entry.AS_PROBE : Reception.Entry.ADMITTED;
    }

    @Override
    public void answered(Request request, Visit visit, double shareBelow) {
        share = Math.min(ownShare, shareBelow);
    }

    @Override
    public Hint unanswered(Request request, Visit visit, double shareBelow) {
        return UNBOOKED;
    }

    @Override
    public double share() {
        return share;
    }
}
