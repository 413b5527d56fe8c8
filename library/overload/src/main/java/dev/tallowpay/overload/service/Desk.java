package dev.tallowpay.overload.service;

import dev.tallowpay.overload.Hint;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.Visit;
import java.time.Duration;

/** How a {@link Door} deals with retries, which depends on its {@link Position}. Thread-safe. */
interface Desk {
    /** For a caller who has no place in any book. */
    Hint UNBOOKED = new Hint(Duration.ofSeconds(1).toNanos(), null);

    Visit recognise(Request request);

    Reception.Entry admit(Request request, Visit visit, int inFlight);

    void answered(Request request, Visit visit, double shareBelow);

    Hint unanswered(Request request, Visit visit, double shareBelow);

    /** The least retry share of this service and those below. */
    double share();
}
