package dev.tallowpay.harness.check;

import dev.tallowpay.harness.history.Attempt;
import dev.tallowpay.harness.history.Delay;
import dev.tallowpay.harness.history.HistoryReader;
import dev.tallowpay.harness.history.HistoryWriter.Section;
import dev.tallowpay.harness.history.Names;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The parts of an attempt's time that are not the cluster's: on the device's link, or in a stalled generator. */
final class Delays {
    /** Times are cut to microseconds in several places. */
    static final long ROUNDING_US = 4;

    /** After a stall, a loop has this long to read the answers that were waiting. */
    private static final long CATCHING_UP_US = 20_000;

    private record Link(int loop, int gateway, int port) {}

    private final Faults faults;

    // Each maps the beginnings of delays to their ends.
    private final Map<Link, NavigableMap<Long, Long>> trips = new HashMap<>();
    private final Map<Integer, NavigableMap<Long, Long>> stalls = new HashMap<>();

    Delays(RunRecord run) throws IOException {
        faults = run.faults();
        for (RunRecord.File file : run.files(Section.DELAYS)) {
            long startUs = file.log().startUs();
            HistoryReader.read(file.path(), entry -> {
                Delay delay = entry.getDelay();
                NavigableMap<Long, Long> ofItsKind = delay.getCause() == Delay.Cause.STALL
                        ? stalls.computeIfAbsent(delay.getLoop(), _ -> new TreeMap<>())
                        : trips.computeIfAbsent(
                                new Link(delay.getLoop(), delay.getGateway(), delay.getPort()), _ -> new TreeMap<>());
                ofItsKind.put(delay.getFromUs() - startUs, delay.getToUs() - startUs);
            });
        }
    }

    /** How long an attempt took from the stamping of its deadline to the gateway's kernel. */
    long onTheLinkUs(Story story, Attempt attempt) {
        long arrivedUs = underWayUntilUs(story, attempt);
        return arrivedUs == Faults.FOREVER
                ? arrivedUs
                : Math.max(attempt.getHeldUs(), arrivedUs - story.leftUs(attempt));
    }

    /** From the planned start, less time on the link and any time in which the gateway could not answer. */
    long refusalLatencyUs(Story story, Attempt attempt) {
        long leftUs = story.leftUs(attempt);
        long arrivedUs = underWayUntilUs(story, attempt);
        long plannedUs = leftUs - Math.max(0, attempt.getWaitUs() - attempt.getLinkUs());
        // An attempt that met a slow link may have waited for a connection over it too, as no device would have.
        long fromUs = arrivedUs > leftUs || faults.delaysLink(attempt.getGateway(), plannedUs) ? arrivedUs : plannedUs;
        long toUs = leftUs + attempt.getTookUs() - attempt.getBackUs();
        return fromUs >= toUs ? 0 : faults.reachableUs(attempt.getGateway(), fromUs, toUs);
    }

    private long underWayUntilUs(Story story, Attempt attempt) {
        long leftUs = story.leftUs(attempt);
        Link link = new Link(Names.loopOf(story.request.getId()), attempt.getGateway(), attempt.getPort());
        var write = trips.getOrDefault(link, Collections.emptyNavigableMap()).ceilingEntry(leftUs - ROUNDING_US);
        boolean carriedIt = write != null && write.getKey() <= leftUs + attempt.getHeldUs() + ROUNDING_US;
        return write != null && carriedIt ? write.getValue() : faults.latestArrivalUs(attempt.getGateway(), leftUs);
    }

    /** How long a stall kept back what a request's loop had planned for a moment; 0 if none did. */
    long owedUs(Story story, long plannedUs) {
        var stall = stallsOf(story).floorEntry(plannedUs);
        return stall == null ? 0 : Math.max(0, stall.getValue() - plannedUs);
    }

    /** How long an answer may have lain unread, because a stall lasted until it was read. */
    long unreadUs(Story story, Attempt attempt) {
        long readUs = story.readUs(attempt);
        var stall = stallsOf(story).floorEntry(readUs);
        return stall == null || stall.getValue() + CATCHING_UP_US < readUs
                ? 0
                : Math.max(0, Math.min(readUs, stall.getValue()) - Math.max(stall.getKey(), story.leftUs(attempt)));
    }

    private NavigableMap<Long, Long> stallsOf(Story story) {
        return stalls.getOrDefault(Names.loopOf(story.request.getId()), Collections.emptyNavigableMap());
    }
}
