package dev.tallowpay.raft;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.Append;
import dev.tallowpay.raft.wire.Canvass;
import dev.tallowpay.raft.wire.Lineage;
import dev.tallowpay.raft.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group. It has no thread, timer or I/O of its own, so the same inputs always
 * give the same outputs.
 *
 * <p>The host feeds it any number of inputs (messages, ticks, proposals, finished syncs), calls {@link
 * #flush}, and then looks at what changed. Work is batched by flushing seldom.
 */
public final class Raft {
    /** How often the host calls {@link #tick}, give or take a half, and so the time between heartbeats. */
    public static final Duration TICK = Duration.ofMillis(50);

    /** What a replica is doing. */
    public enum State {
        /** Waiting for the others' reports, or catching up to them. */
        REJOINING,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    private final Member member;
    private final RaftLog log;
    private final Rejoin rejoin;
    private final Backfill backfill;
    private final Election election;
    private final RandomGenerator random;
    private @Nullable Leader leader;
    private @Nullable Follower follower;

    /**
     * Starts a replica.
     *
     * @param applied where the state machine stands; a log that does not contain it is dropped
     * @param lineage what {@link #lineage} said once that state had been reached, or later
     * @param random must differ from one start to the next
     */
    public Raft(
            RaftConfig config, Storage storage, Position applied, Lineage lineage, Host host, RandomGenerator random) {
        this.random = random;
        log = new RaftLog(storage, config.founders(), host::nanos);
        log.adopt(applied, lineage);
        member = new Member(
                config,
                random.nextLong(),
                log,
                new DeclaredLoss(config.self(), host),
                new Absence(),
                new AwakeClock(host::nanos),
                host);
        rejoin = new Rejoin(member, this::enterTerm);
        backfill = new Backfill(member, rejoin);
        election = new Election(member, rejoin, this::enterTerm, random);
    }

    /**
     * Call before this replica is {@link #admitted}. After a crash the state lacks the last entries that were committed. If the log has this one, a
     * peer that went on without it is a stranger, and cannot overwrite it.
     */
    public void recallCommitted(Position entry) {
        log.recallCommitted(entry);
    }

    /** The {@link #lineage} keeps the first opening after this term, so that {@link Openings#wentOnWithout} stays true. */
    public void keepOpeningAfter(LongSupplier term) {
        log.keepOpeningAfter(term);
    }

    public void tick() {
        member.clock().tick();
        if (leader == null) {
            rejoin.tick(election.heardLeaderLately());
            backfill.tick(election.heardLeaderLately());
            if (!rejoin.informed()) {
                election.holdBack();
            }
            election.tick();
        } else if (leader.hasQuorum()) {
            leader.tick();
        } else {
            leader.succession().abdicate();
            leader = null;
            election.waitFor(member.config().self());
        }
    }

    /**
     * A host that has little to do may call this after a tick, before the flush. It returns the time until the next
     * tick, or zero if the group needs them at the usual rate. They are needed again as soon as {@link #rests} is false.
     */
    public Duration rest() {
        long millis = 0;
        if (leader != null && leader.mayRest()) {
            millis = Rest.LEADER_MILLIS;
        } else if (follower != null && rejoin.caughtUp()) {
            millis = follower.restMillis();
        }
        if (millis < 2 * TICK.toMillis()) {
            return Duration.ZERO;
        }
        Duration rest = Duration.ofMillis(millis).minusNanos(random.nextLong(Rest.JITTER_MILLIS * 1_000_000));
        member.clock().rest(rest.toNanos());
        return rest;
    }

    public boolean rests() {
        return member.clock().rests();
    }

    /** Ends a rest. The followers of a leader hear of that with its next message. */
    public void stir() {
        member.clock().stir();
    }

    public void receive(int from, Message message) {
        member.absence().heard(from);
        if (message.hasInquiry()) {
            stir();
            enterTerm(message.getInquiry().getBarrierTerm());
            rejoin.onInquiry(from, message.getInquiry(), leader != null);
        } else if (message.hasReport()) {
            rejoin.onReport(from, message.getTerm(), message.getReport());
        } else if (rejoin.informed() && agreeOnTerm(from, message)) {
            dispatch(from, message);
        }
    }

    private void enterTerm(long term) {
        if (term > log.term()) {
            stir();
            leader = null;
            follower = null;
            election.enter(term);
        }
    }

    private boolean agreeOnTerm(int from, Message message) {
        enterTerm(message.getTerm());
        if (message.getTerm() < log.term()
                && (message.hasAppend() || message.hasCanvass() || message.hasTailRequest())) {
            member.send(from, Message.newBuilder());
        }
        return message.getTerm() == log.term();
    }

    private void dispatch(int from, Message message) {
        if (!message.getAppend().getRests() && !message.getAppendReply().getAccepted()) {
            stir();
        }
        switch (message.getKindCase()) {
            case APPEND -> follow(from, message.getAppend());
            case APPEND_REPLY -> {
                if (leader != null) {
                    leader.onReply(from, message.getAppendReply());
                }
            }
            case CANVASS -> {
                Canvass canvass = message.getCanvass();
                if (leader == null
                        || (canvass.getInvited()
                                && canvass.getLastIndex() == log.last().index())) {
                    election.onCanvass(from, canvass);
                }
            }
            case VOTE -> {
                election.onVote(from, message.getVote());
                leadIfElected();
            }
            case HANDOVER -> election.stand(true);
            case TAIL_REQUEST -> backfill.onRequest(from, message.getTailRequest());
            case TAIL -> {
                if (backfill.onTail(message.getTail())) {
                    // What it knew of its agreement with a leader no longer holds.
                    follower = null;
                }
            }
            default -> {}
        }
    }

    private void leadIfElected() {
        election.victory().ifPresent(membership -> {
            follower = null;
            leader = new Leader(member, membership, random.nextLong());
        });
    }

    private void follow(int from, Append append) {
        if (leader != null || (follower != null && follower.leader() != from)) {
            throw new IllegalStateException("two leaders in term " + log.term());
        }
        if (follower == null) {
            follower = new Follower(member, rejoin, from);
        }
        election.heardLeader(from);
        rejoin.heardLeader();
        follower.onAppend(append);
    }

    /** Sends what the inputs so far call for, advances the commit index, and starts a sync if one is due. */
    public void flush() {
        leadIfElected();
        rejoin.flush();
        log.sync();
        election.flush();
        if (leader != null) {
            leader.flush();
        } else if (follower != null) {
            follower.flush();
        }
    }

    /** Has the next flush sync the storage, although the core has changed nothing in it. */
    public void requestSync() {
        log.touch();
    }

    /** Whether this replica leads, knows what is committed, and is not handing over. */
    public boolean serving() {
        return leader != null && leader.serving();
    }

    /**
     * False while too much waits for this replica's disk, and for the one round trip in which the membership is joint. All
     * entries before a promotion must be committed, or the new voter could hold the only copy of one and not know that
     * it may stand.
     */
    public boolean hasRoom() {
        return log.hasRoom() && !log.membership().joint();
    }

    /**
     * Appends an entry and returns its index. Only while {@link #serving} and {@link #hasRoom}. The entry is
     * committed if {@link #commitIndex} reaches the index within the same term.
     */
    public long propose(ByteString payload) {
        if (payload.isEmpty() || !hasRoom()) {
            throw new IllegalArgumentException("an empty entry, or no room for one");
        }
        return servingLeader().append(payload);
    }

    /**
     * Starts to confirm that this replica still leads. Once {@link #confirmedReadRound} reaches the returned
     * number within the same term, the state at the commit index answers every read that arrived before this
     * call. No clock is trusted. Only while {@link #serving}.
     */
    public long beginReadRound() {
        return servingLeader().beginReadRound();
    }

    /**
     * While this is set, one follower that a commit does not need gets its entries only once a tick, and so syncs seldom. A
     * commit then waits for the slowest of the others, so the host must clear it as soon as one is late. It ends with the term.
     */
    public void spareAFollower(boolean wanted) {
        if (leader != null) {
            leader.spareAFollower(wanted);
        }
    }

    public long confirmedReadRound() {
        return leader == null ? 0 : leader.confirmedReadRound();
    }

    private Leader servingLeader() {
        if (leader == null || !leader.serving()) {
            throw new IllegalStateException("not serving");
        }
        return leader;
    }

    /** Hands leadership to a follower, if this replica leads and one is fit. It may fail, and be repeated. */
    public void retire() {
        stir();
        if (leader != null) {
            leader.succession().retire();
        }
    }

    /**
     * An operator says that these replicas are gone, in place of any earlier word. The group then does without their
     * reports and votes, unless they are a quorum. That is safe if no other disk of it is lost. Every running replica must
     * be told, newcomers too.
     */
    public void declareLost(Set<Integer> replicas) {
        stir();
        member.loss().declare(Set.copyOf(replicas)::contains);
        rejoin.reconsider();
    }

    /** The membership in force here, which may not be committed. */
    public Membership membership() {
        return log.membership();
    }

    /** Whether this replica has rejoined, has a committed vote, and has no predecessor left in the group. */
    public boolean holdsVote() {
        int self = member.config().self();
        Placement placement = member.host().placement();
        return state() != State.REJOINING
                && log.membership().settles(self, placement)
                && log.committedMembership().settles(self, placement);
    }

    /** The replicas that keep this one from going on: those that owe it a report, or that every quorum has in it. */
    public List<Integer> awaited() {
        if (!rejoin.informed()) {
            return rejoin.unheard();
        }
        Membership membership = log.membership();
        return leader == null && !election.heardLeaderLately()
                ? membership.voters().stream()
                        .filter(voter -> voter != member.config().self())
                        .filter(voter -> !membership.quorum().reachedBy(other -> other != voter))
                        .toList()
                : List.of();
    }

    /**
     * The state machine has been replaced, durably, by a snapshot taken at this position. The messages that
     * brought it must have passed through {@link #receive}: a replica that holds what a later term committed
     * must no longer answer the leader of an earlier one.
     */
    public void restored(Position position, Lineage lineage) {
        log.adopt(position, lineage);
    }

    /**
     * Which history and membership are committed here. The host keeps it beside the state machine, sends it with snapshots, and saves it
     * before it drops any log. It is the same object until it changes, which is once an election or a change of membership.
     */
    public Lineage lineage() {
        return log.lineage();
    }

    /** Whether the disk has been found to be this group's. Until then the host must not serve or label it. */
    public boolean admitted() {
        return rejoin.informed();
    }

    /** Whether this replica's disk has been empty, and it has not caught up since. Its log then proves nothing. */
    public boolean rebuilding() {
        return rejoin.rebuilding();
    }

    public Optional<Obstacle> obstacle() {
        return rejoin.obstacle();
    }

    /** The replica that this one follows in the current term. */
    public OptionalInt following() {
        return follower == null ? OptionalInt.empty() : OptionalInt.of(follower.leader());
    }

    public State state() {
        if (leader != null) {
            return State.LEADER;
        }
        if (!rejoin.caughtUp()) {
            return State.REJOINING;
        }
        return election.candidate() ? State.CANDIDATE : State.FOLLOWER;
    }

    public long term() {
        return log.term();
    }

    public long commitIndex() {
        return log.commit();
    }

    /** The last entry that is on this replica's own disk. */
    public long storedIndex() {
        return log.durable();
    }

    /** The highest commit index that this replica has heard of, whether or not it has the entries. */
    public long groupCommitIndex() {
        return follower == null ? log.commit() : Math.max(log.commit(), follower.leaderCommit());
    }

    /** The index of the entry that opened this replica's term as leader, or 0 if it does not lead. */
    public long openingIndex() {
        return leader == null ? 0 : leader.openingIndex();
    }

    /** Dropping entries after this index would send a follower that is catching up to a snapshot. */
    public long neededAfter() {
        return leader == null ? log.commit() : leader.neededAfter();
    }
}
