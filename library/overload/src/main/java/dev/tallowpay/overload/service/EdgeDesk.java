package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.RefusedKeys;
import dev.tallowpay.overload.SurgeHold;
import dev.tallowpay.overload.TicketOffice;
import dev.tallowpay.overload.TrafficClass;
import dev.tallowpay.overload.Visit;

/** Keeps the pacer and the appointment book, as a Tallowpay gateway does. */
final class EdgeDesk implements Desk {
    private static final int REMEMBERED_KEYS = 1 << 16;

    private final Reception reception;
    private final Clock clock;
    private final TrafficClass traffic;

    EdgeDesk(double share, Clock clock) {
        this.clock = clock;
        var refused = new RefusedKeys(REMEMBERED_KEYS, clock);
        reception = new Reception(clock, refused, new TicketOffice(clock), new SurgeHold(clock), 1);
        traffic = new TrafficClass(clock, 1, 1, share);
    }

    @Override
    public synchronized Visit recognise(Request request) {
        return reception.recognise(request, traffic);
    }

    @Override
    public synchronized Reception.Entry admit(Request request, Visit visit, int inFlight) {
        return reception.admit(request, visit, traffic, inFlight);
    }

    @Override
    public synchronized void answered(Request request, Visit visit, double shareBelow) {
        traffic.learn(true, shareBelow);
        traffic.pacer().answered(clock.nanos() - request.arrivedAt());
        reception.answered(request, visit, traffic);
    }

    @Override
    public synchronized Hint unanswered(Request request, Visit visit, double shareBelow) {
        traffic.learn(false, shareBelow);
        return reception.seeOff(request, visit, traffic);
    }

    @Override
    public double share() {
        return traffic.share();
    }
}
