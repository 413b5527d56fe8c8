package dev.tallowpay.gateway.admission;

import dev.tallowpay.domain.CreditWait;
import dev.tallowpay.gateway.admission.Responses.Postponement;
import dev.tallowpay.overload.ByteAllowance;
import dev.tallowpay.overload.Claim;
import dev.tallowpay.overload.Clock;
import dev.tallowpay.overload.Deadline;
import dev.tallowpay.overload.Headroom;
import dev.tallowpay.overload.Reception;
import dev.tallowpay.overload.TrafficClass;
import dev.tallowpay.overload.Visit;
import dev.tallowpay.overload.WaitQueue;
import dev.tallowpay.rpc.Call;
import dev.tallowpay.rpc.CallContext;
import dev.tallowpay.rpc.Cause;
import dev.tallowpay.rpc.Feedback;
import dev.tallowpay.rpc.Node;
import dev.tallowpay.rpc.Reply;
import dev.tallowpay.rpc.Service;
import dev.tallowpay.rpc.Tier;
import dev.tallowpay.rpc.WorkObserver;
import java.time.Duration;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * One flow's way through a gateway. An attempt is sent if the pacer pays for it and its shard's limit has room. If not,
 * it waits in the {@link Backlog} or is refused at once, with a time to return.
 *
 * <p>Each request is retried at one layer. For one that can wait, that is this gateway: if a tier refuses it, it goes
 * back into the queue, and the pacer pays for its next send too. For any other it is the device.
 */
final class FlowAdmission implements Backlog.Outlet {
    /** A call that a fault kept from its last tier for longer came there on top of later ones. */
    private static final long HELD_UP_NANOS = Duration.ofMillis(100).toNanos();

    private final Clock clock;
    private final WorkObserver observer;
    private final Service pricing;
    private final CreditWait credits;
    private final Reception reception;
    private final TrafficClass traffic;
    private final Headroom.Lane lane;
    private final EdgeMetrics metrics;
    private final Backlog backlog;
    private final AwaitedCloses closes;

    /** The shards that answered the last call to end there. */
    private final BitSet answering = new BitSet();

    /** The shards whose path has been found closed since their last answer. */
    private final BitSet closed = new BitSet();

    private int inFlight;

    /** When a path was last found closed. */
    private long closedAt;

    FlowAdmission(
            Node node,
            Clock clock,
            Reception reception,
            TrafficClass traffic,
            Headroom headroom,
            ByteAllowance queueMemory,
            EdgeMetrics metrics) {
        this.clock = clock;
        this.observer = node.observer();
        this.pricing = node.dependency(Tier.PRICING);
        this.credits = new CreditWait(node);
        this.reception = reception;
        this.traffic = traffic;
        this.closes = new AwaitedCloses(clock);
        this.lane = headroom.addKind(() -> traffic.expectedReturns() + closes.countBeside(closed));
        this.closedAt = clock.nanos();
        this.metrics = metrics;
        this.backlog = new Backlog(node.loop(), clock, node.roster().shards(), queueMemory, this);
    }

    void resize(int shards, int gateways) {
        backlog.growTo(shards);
        traffic.resize(shards, gateways);
    }

    Backlog backlog() {
        return backlog;
    }

    TrafficClass traffic() {
        return traffic;
    }

    Visit recognise(Head head) {
        Visit visit = reception.recognise(head, traffic);
        if (visit == Visit.FIRST) {
            lane.firstAttempt(clock.nanos());
        }
        if (head.endsDoubt()) {
            closes.arrived(head);
        }
        metrics.arrived(head.flow(), visit);
        return visit;
    }

    /** Whether an attempt will be offered a place in the backlog, whatever its route says. */
    boolean willWait(Head head, boolean stale) {
        return WaitQueue.isPatient(head) && (stale || backlog.occupied(head.shard()));
    }

    /** Whether it will be, if its route refuses it for this cause. */
    boolean mayWait(Head head, Cause cause) {
        return WaitQueue.isPatient(head) && Backlog.closes(cause);
    }

    /** For an attempt whose route has no room. A first attempt earns its spare all the same. */
    void refuseAtRoute(Head head, Visit visit, Cause cause, Consumer<Verdict> done) {
        noteRefusal(head.shard(), cause);
        boolean paid =
                repeatsClose(head, visit) || reception.admit(head, visit, traffic, inFlight) != Reception.Entry.REFUSED;
        refuse(head, visit, paid ? cause : Cause.RETRY_BUDGET, done);
    }

    /** A close needs no slot, and asks every second or two for as long as its shard is down. That must not cost other shards their spare. */
    private static boolean repeatsClose(Head head, Visit visit) {
        return head.endsDoubt() && visit != Visit.FIRST;
    }

    private void noteRefusal(int shard, Cause cause) {
        if (Backlog.closes(cause)) {
            closed.set(shard);
            closedAt = clock.nanos();
        }
    }

    void submit(Job job) {
        Head head = job.head();
        boolean first = job.visit() == Visit.FIRST;
        boolean queueing = willWait(head, false);
        WaitQueue.Offer offer = queueing ? offer(job) : WaitQueue.Offer.CANNOT_WAIT;
        if (offer == WaitQueue.Offer.CANNOT_WAIT && !(first && backlog.urgent(head.shard()))) {
            sendOrRefuse(job, !queueing && WaitQueue.isPatient(head));
        } else {
            refuseUnless(offer, job);
            // The send that it earns goes to whoever has waited longest.
            if (first && reception.admit(head, Visit.FIRST, traffic, inFlight) == Reception.Entry.ADMITTED) {
                backlog.releaseOne(head.shard());
            }
        }
        if (first) {
            backlog.releaseSpare();
        }
    }

    /** For an attempt that waited through a pause of this gateway. Its second is over, so it earns nothing. */
    void submitStale(Job job) {
        if (!waitsAtClosedPath(job)) {
            refuse(job, Cause.OVERLOADED);
        }
    }

    private void sendOrRefuse(Job job, boolean mayWait) {
        boolean givesWay =
                repeatsClose(job.head(), job.visit()) && closed.get(job.head().shard());
        Reception.Entry entry = reception.admit(job.head(), givesWay ? Visit.WALK_IN : job.visit(), traffic, inFlight);
        boolean retry = job.visit() != Visit.FIRST;
        if (retry) {
            entry = withinHeadroom(job, entry);
        }
        if (entry == Reception.Entry.REFUSED) {
            refuse(job, Cause.RETRY_BUDGET);
            return;
        }
        CallContext context = context(job, mayWait, retry, entry == Reception.Entry.AS_PROBE, job.claim());
        new Dispatch(job, context, Origin.ARRIVAL).send();
    }

    /** Corrects what the pacer has said of a retry by what is left at the whole edge. */
    private Reception.Entry withinHeadroom(Job job, Reception.Entry paced) {
        Head head = job.head();
        if (paced == Reception.Entry.REFUSED) {
            return reception.isUrgent(head) && advances(head.shard(), true) ? Reception.Entry.AS_PROBE : paced;
        }
        if (paced == Reception.Entry.AS_PROBE || traffic.deserted()) {
            return paced;
        }
        boolean booked = job.visit() == Visit.BOOKED;
        boolean urgent = reception.isUrgent(head);
        boolean fits = (booked && urgent) ? lane.allowsOverdraft() : lane.hasRoom(booked || urgent);
        return fits ? paced : Reception.Entry.REFUSED;
    }

    /** A window's room is given once, so none is spent on a shard that may not answer. */
    private boolean advances(int shard, boolean urgent) {
        return answering.get(shard)
                && !closed.get(shard)
                && lane.advances(traffic.share(), urgent)
                && reception.releasesAdvanced();
    }

    private boolean waitsAtClosedPath(Job job) {
        if (!WaitQueue.isPatient(job.head())) {
            return false;
        }
        backlog.pathClosed(job.head().shard());
        return offer(job) == WaitQueue.Offer.WAITS;
    }

    private WaitQueue.Offer offer(Job job) {
        WaitQueue.Offer offer = backlog.offer(job, traffic.usualPerSecond());
        if (offer == WaitQueue.Offer.WAITS) {
            metrics.queued(job.head().flow());
            if (backlog.closed(job.head().shard())) {
                reception.troubled(job.head(), job.visit(), traffic);
            }
        }
        return offer;
    }

    private void refuseUnless(WaitQueue.Offer offer, Job job) {
        if (offer != WaitQueue.Offer.WAITS) {
            refuse(job, offer == WaitQueue.Offer.UNFAIR ? Cause.UNFAIR : Cause.OVERLOADED);
        }
    }

    @Override
    public boolean hasSpare() {
        return lane.hasRoom(false) && reception.releasesSpare(traffic);
    }

    @Override
    public boolean hasRoomForStuck(int shard) {
        return advances(shard, false)
                || (answering.get(shard) && lane.hasRoom(false) && reception.releasesStuck(traffic));
    }

    @Override
    public boolean deserted() {
        return traffic.deserted();
    }

    @Override
    public boolean callersMoved() {
        return reception.callersMoved();
    }

    /** The pacer has counted it, so to the tiers below it is no retry. Its fairness was judged when it began to wait. */
    @Override
    public void release(Job job, boolean spare, boolean trial) {
        Claim claim = spare ? Claim.SPARE : new Claim(0, 0, job.claim().weight());
        CallContext context = context(job, trial || !job.bounced(), false, false, claim);
        new Dispatch(job, context, trial ? Origin.CLOSED_QUEUE : Origin.OPEN_QUEUE).send();
    }

    /** @param comesBack whether a tier should refuse it however late, rather than keep it until its own way is open */
    private static CallContext context(Job job, boolean comesBack, boolean retry, boolean probe, Claim claim) {
        Deadline refuseBy = comesBack ? job.deadline() : CallContext.refuseByFor(job.arrivedAt());
        var feedback = new Feedback();
        feedback.takenAt(job.arrivedAt());
        return new CallContext(job.head().flow(), job.deadline(), refuseBy, job.trace(), retry, probe, feedback, claim);
    }

    private enum Origin {
        ARRIVAL,
        OPEN_QUEUE,
        CLOSED_QUEUE
    }

    /** One send of a job. It takes the reply. */
    private final class Dispatch implements Consumer<Reply> {
        private final Job job;
        private final CallContext context;
        private final Origin origin;
        private final long readyAt;
        private final long sentAt;

        Dispatch(Job job, CallContext context, Origin origin) {
            this.job = job;
            this.context = context;
            this.origin = origin;
            this.sentAt = clock.nanos();
            this.readyAt = origin == Origin.ARRIVAL ? job.arrivedAt() : sentAt;
        }

        void send() {
            observer.started(WorkObserver.Work.HANDLER, context, sentAt);
            inFlight++;
            lane.sent(sentAt);
            pricing.call(new Call(context, job.head().shard(), job.body()), this);
        }

        @Override
        public void accept(Reply reply) {
            inFlight--;
            if (!(reply instanceof Reply.Refused) || context.feedback().wasSentOn()) {
                answering.set(job.head().shard(), reply instanceof Reply.Answer);
            } else {
                lane.keptBack();
            }
            traffic.learn(reply instanceof Reply.Answer, context.feedback().retryShare());
            if (reply instanceof Reply.Answer) {
                landed(context.feedback().landedBy(clock.nanos()));
            }
            switch (reply) {
                case Reply.Answer answer -> answered(job, context, answer, clock.nanos() - readyAt);
                case Reply.Unknown _ -> leaveInDoubt(job, reply);
                case Reply.Refused(Cause cause) -> refused(cause);
            }
        }

        private void landed(long at) {
            traffic.pacer().landed(readyAt, sentAt, at);
            // Any other call has taken its room already.
            boolean earned = origin == Origin.ARRIVAL && job.visit() == Visit.FIRST;
            if (earned && at - sentAt > HELD_UP_NANOS && closedAt - sentAt > 0) {
                lane.landedLate();
            }
        }

        private void refused(Cause cause) {
            noteRefusal(job.head().shard(), cause);
            if (cause == Cause.EXPIRED && !context.feedback().wasSentOn()) {
                // This node will never send it, even if its deadline seems far off, as after a standstill of the clock.
                refuse(job, cause);
            } else if (origin == Origin.ARRIVAL) {
                boolean late = CallContext.refuseByFor(job.arrivedAt()).expiredAt(clock.nanos());
                boolean betterWait =
                        Backlog.closes(cause) || (late && context.feedback().wasSentOn());
                if (!(betterWait && waitsAtClosedPath(job))) {
                    refuse(job, cause);
                }
            } else if (origin == Origin.CLOSED_QUEUE || !context.feedback().wasSentOn()) {
                backlog.putBack(job, cause);
            } else if (!job.bounced()) {
                backlog.putBack(job.asBounced(), cause);
            } else {
                // It would take every send that the others earn.
                refuse(job, cause);
            }
        }
    }

    private void answered(Job job, CallContext context, Reply.Answer answer, long latencyNanos) {
        traffic.pacer().answered(latencyNanos);
        if (job.visit() == Visit.FIRST) {
            traffic.observeAnswer(Responses.replayed(answer));
        }
        closed.clear(job.head().shard());
        backlog.pathOpen(job.head().shard());
        Postponement postponed = Responses.postponement(answer);
        if (postponed == Postponement.TOO_EARLY || postponed == Postponement.IN_A_FAULT) {
            doubtIfHungUp(job);
        }
        if (postponed == Postponement.TOO_EARLY) {
            job.done().accept(new Verdict(answer, reception.seeOffEarly(job.head(), job.visit(), traffic)));
        } else if (postponed == Postponement.IN_A_FAULT) {
            job.done().accept(new Verdict(answer, reception.seeOff(job.head(), job.visit(), traffic)));
        } else if (CreditWait.isNeededBy(answer)) {
            credits.await(answer, context, reply -> {
                if (reply instanceof Reply.Answer spendable) {
                    finish(job, spendable);
                } else {
                    leaveInDoubt(job, reply);
                }
            });
        } else {
            finish(job, answer);
        }
    }

    private void finish(Job job, Reply.Answer answer) {
        reception.answered(job.head(), job.visit(), traffic);
        job.done().accept(new Verdict(answer, 0, null));
    }

    private void leaveInDoubt(Job job, Reply unknown) {
        if (job.head().keyed()) {
            reception.leftInDoubt(job.head());
        }
        seeOff(job.head(), job.visit(), unknown, job.done());
    }

    @Override
    public void refuse(Job job, Cause cause) {
        doubtIfHungUp(job);
        refuse(job.head(), job.visit(), cause, job.done());
    }

    /** A caller who has hung up never learns that its write was only turned away. */
    private void doubtIfHungUp(Job job) {
        if (job.head().keyed() && job.cancellation().cancelled()) {
            reception.leftInDoubt(job.head());
        }
    }

    void refuse(Head head, Visit visit, Cause cause, Consumer<Verdict> done) {
        seeOff(head, visit, new Reply.Refused(cause), done);
    }

    private void seeOff(Head head, Visit visit, Reply reply, Consumer<Verdict> done) {
        var verdict = new Verdict(reply, reception.seeOff(head, visit, traffic));
        if (reception.isUrgent(head)) {
            closes.expect(head, verdict.retryAfterNanos());
        }
        metrics.ended(head.flow(), verdict);
        done.accept(verdict);
    }
}
