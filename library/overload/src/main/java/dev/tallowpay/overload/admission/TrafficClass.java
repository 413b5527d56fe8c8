package dev.tallowpay.overload.admission;

import dev.tallowpay.overload.Arrival;
import dev.tallowpay.overload.Clock;

/** The parts that serve one class of traffic at one server. */
record TrafficClass(
        Clock clock,
        Population marked,
        Population unmarked,
        RefusedReads reads,
        Answers answers,
        RetryBudgetAccount spare,
        Bookings bookings) {
    Population populationOf(Arrival arrival) {
        return arrival.number() > 0 ? marked : unmarked;
    }

    /** This server's first attempts a second when nothing is wrong. */
    double usualRate() {
        return marked.steady() * marked.part() + unmarked.steady() * unmarked.part();
    }
}
