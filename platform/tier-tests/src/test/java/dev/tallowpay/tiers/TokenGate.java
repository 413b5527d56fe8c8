package dev.tallowpay.tiers;

import dev.tallowpay.domain.Request;
import dev.tallowpay.domain.RevocationCopy;
import dev.tallowpay.domain.RevocationFollower;
import dev.tallowpay.domain.TokenChecks.Finding;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.store.api.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** The part of a gateway that judges tokens. */
final class TokenGate {
    final RevocationCopy copy;
    final Host host;

    long clockAheadMs;

    private final World world;
    private final RevocationFollower follower;

    /** Returns when the gateway would open its port. */
    TokenGate(World world, int pricingNode) {
        this.world = world;
        copy = new RevocationCopy(() -> world.nowMs() + clockAheadMs);
        FakeNode node = world.addGateway(pricingNode);
        host = node.loop();
        follower = new RevocationFollower(node, copy);
        var informed = new AtomicBoolean();
        follower.catchUp();
        follower.relyOnTheStore();
        follower.whenInformed(() -> informed.set(true));
        world.time.runUntil(informed::get);
    }

    /** What becomes of a read of the account whose answer comes now. */
    Finding judge(String subject, long issuedS) {
        return judge(subject, issuedS, false);
    }

    Finding judge(String subject, long issuedS, boolean onlyPrices) {
        if (copy.isRevoked(subject, issuedS)) {
            return Finding.REVOKED;
        }
        if (vouchesFor(subject, issuedS)) {
            return Finding.GOOD;
        }
        List<Finding> found = new ArrayList<>();
        follower.checks().ask(subject, issuedS, onlyPrices, 0, Deadline.after(World.BUDGET, host), found::add);
        world.time.runUntil(() -> !found.isEmpty());
        return found.getFirst();
    }

    /** Adds to a write's warrant what this gateway's clocks say. */
    Request.Builder dated(Request.Builder write) {
        long issuedS = write.getWarrant().getIssuedS();
        write.getWarrantBuilder()
                .setAhead(copy.clocks().isAhead(issuedS, host.nanos()))
                .setClockMs(write.hasRevoke() ? copy.clocks().revokingMillis(issuedS, host.nanos()) : 0);
        return write;
    }

    boolean vouchesFor(String subject, long issuedS) {
        return copy.vouchesFor(subject, issuedS, RevocationCopy.FRESH, host.nanos());
    }

    /** By which it dates this shopper's offers. */
    long clockMs(String shopper) {
        return copy.clocks().millis(Placement.slotOf(shopper), host.nanos());
    }
}
