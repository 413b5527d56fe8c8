package dev.tallowpay.store.trust;

import dev.tallowpay.control.wire.LogPosition;
import dev.tallowpay.control.wire.ReplicaReport;
import dev.tallowpay.raft.Position;

/** What the control group is told of a replica's history, and when that cannot wait for the next heartbeat. Use on the loop. */
public final class TrustReports {
    private enum Lead {
        NONE,
        IN_DOUBT,
        CONFIRMED
    }

    private final Trust trust;
    private final Watermark watermark;
    private final Trust.Host host;

    private Lead reportedLead = Lead.NONE;
    private Position reportedWrite = Position.ORIGIN;
    /** The last report had no new write. */
    private boolean idle;

    public TrustReports(Trust trust, Watermark watermark, Trust.Host host) {
        this.trust = trust;
        this.watermark = watermark;
        this.host = host;
    }

    /** A mark that is late leaves a rollback to the other groups, which may be down. */
    public boolean hasNews() {
        Lead lead = lead();
        return lead != reportedLead
                || (lead == Lead.CONFIRMED && idle && !watermark.position().equals(reportedWrite));
    }

    /** The report must then be sent. That of an open leader gets its doubt or its mark. */
    public ReplicaReport.Builder addTo(ReplicaReport.Builder report, Position applied) {
        reportedLead = lead();
        idle = watermark.position().equals(reportedWrite);
        reportedWrite = watermark.position();
        report.setApplied(toWire(applied))
                .setWatermark(toWire(reportedWrite))
                .setLogEnd(toWire(host.logEnd()))
                .setBelowWatermark(trust.belowWatermark());
        if (host.isOpen()) {
            report.setLacksHistory(report.getLacksHistory() || trust.lostHistory());
            trust.addTo(report.getLeaderBuilder(), applied);
        }
        return report;
    }

    private Lead lead() {
        return !host.isOpen() ? Lead.NONE : trust.inDoubt() ? Lead.IN_DOUBT : Lead.CONFIRMED;
    }

    private static LogPosition.Builder toWire(Position position) {
        return LogPosition.newBuilder().setIndex(position.index()).setTerm(position.term());
    }
}
