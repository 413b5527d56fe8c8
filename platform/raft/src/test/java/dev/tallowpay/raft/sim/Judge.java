package dev.tallowpay.raft.sim;

import dev.tallowpay.raft.Membership;
import dev.tallowpay.raft.Position;
import dev.tallowpay.raft.Storage;
import dev.tallowpay.raft.fence.Fence;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Members;
import dev.tallowpay.raft.wire.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Sees everything, forgets nothing, and throws at the first broken promise. */
final class Judge {
    static final String LOST_WRITE = "an acknowledged write was lost";

    /** The state after each index, as first applied anywhere. */
    private final List<AppState> history = new ArrayList<>(List.of(AppState.EMPTY));

    private final Map<Long, String> leaders = new HashMap<>();
    private final Map<Integer, NavigableMap<Long, Integer>> votes = new HashMap<>();
    private final Set<Long> late = new HashSet<>();
    private final Set<Long> applied = new HashSet<>();
    private long lastAcknowledgedWrite;
    private long lastObserved;
    private long commands;
    private long reads;
    private Membership lastMembers;
    private final Set<Members> committedMembers = new HashSet<>(Set.of(Members.getDefaultInstance()));
    private long changes;
    private long forcedChanges;
    private boolean lookingAway;
    private boolean watchingObligations = true;
    private final Map<Position, Set<Integer>> copies = new HashMap<>();
    private final Set<Integer> declaredLost = new HashSet<>();

    private final Map<Integer, Long> lastTermFollowed = new HashMap<>();
    private final Map<GivenVote, Set<Integer>> lostDisksSince = new HashMap<>();
    private final boolean seated;
    private final boolean severalDisksMayBeLost;

    private record GivenVote(int voter, long term) {}

    /** The last terms in which a replica has answered a leader, and has voted. */
    record Promises(long followed, long voted) {}

    Judge(Layout layout) {
        seated = layout.seated();
        severalDisksMayBeLost = layout.lostDisks() > 1;
        lastMembers = Membership.of(Members.newBuilder()
                .addAllVoters(layout.founders())
                .addAllIncumbents(layout.founders())
                .build());
    }

    Promises promisesOf(int replica) {
        NavigableMap<Long, Integer> given = votes.getOrDefault(replica, new TreeMap<>());
        return new Promises(lastTermFollowed.getOrDefault(replica, 0L), given.isEmpty() ? 0 : given.lastKey());
    }

    /** The last that was committed. */
    Membership members() {
        return lastMembers;
    }

    /** For a group that only supplies disks, and may begin in the middle of a history. */
    void lookAway() {
        lookingAway = true;
    }

    /** For tests that take a rule out, to show the damage itself. */
    void awaitDamage() {
        watchingObligations = false;
    }

    boolean watchesObligations() {
        return watchingObligations && !lookingAway;
    }

    void stored(int holder, Position entry) {
        copies.computeIfAbsent(entry, _ -> new HashSet<>()).add(holder);
    }

    /**
     * If a voter and its candidate both lose their disks, nobody remembers the vote. But nobody can count it either, unless
     * the candidate has already won.
     */
    void lostItsDisk(int replica) {
        if (severalDisksMayBeLost) {
            votes.forEach((voter, given) -> given.entrySet().removeIf(vote -> {
                Set<Integer> forgetful =
                        lostDisksSince.computeIfAbsent(new GivenVote(voter, vote.getKey()), _ -> new HashSet<>());
                forgetful.add(replica);
                return forgetful.containsAll(List.of(voter, vote.getValue())) && !leaders.containsKey(vote.getKey());
            }));
        }
    }

    void declaredLost(int holder) {
        declaredLost.add(holder);
    }

    long nextCommand() {
        return ++commands;
    }

    void leads(long term, String process) {
        require(leaders.computeIfAbsent(term, _ -> process).equals(process), "two leaders in term " + term);
    }

    /** A vote is a promise, which must hold whatever becomes of the voter's disk. */
    void sent(Group.Letter letter) {
        Message message = letter.message();
        NavigableMap<Long, Integer> given = votes.computeIfAbsent(letter.from(), _ -> new TreeMap<>());
        if (message.hasVote() && !message.getVote().getPreVote()) {
            require(given.computeIfAbsent(message.getTerm(), _ -> letter.to()) == letter.to(), "two votes in one term");
        } else if (message.hasAppendReply()) {
            lastTermFollowed.merge(letter.from(), message.getTerm(), Math::max);
            require(
                    given.higherKey(message.getTerm()) == null,
                    "a replica followed a leader that it had voted to replace");
        }
    }

    /** The command's deadline had passed, on its leader's clock, when it was appended. */
    void appendedLate(long command) {
        late.add(command);
    }

    void applied(AppState before, Batch batch, AppState after) {
        if (lookingAway) {
            return;
        }
        int index = (int) after.position().index();
        if (index < history.size()) {
            require(
                    history.get(index).equals(after),
                    (index <= lastAcknowledgedWrite ? LOST_WRITE : "replicas diverged") + " at index " + index);
            return;
        }
        history.add(after);
        require(batch.getCommandsCount() == 0 || !lastMembers.joint(), "a write was made during a change of members");
        if (batch.hasMembers()) {
            changed(batch);
        }
        Set<Integer> holders = copies.getOrDefault(after.position(), Set.of());
        // After a declared loss, the survivor's new partner stands in for the lost replica.
        boolean standIn = holders.size() >= 2 && lastMembers.voters().size() == 2;
        require(
                !watchingObligations
                        || Majorities.are(
                                lastMembers, id -> holders.contains(id) || (standIn && declaredLost.contains(id))),
                "an entry was committed before a quorum of disks had it");
        require(batch.getCommandsCount() == 0 || batch.getLogTimeMicros() >= before.timeMicros(), "log time went back");
        for (int i = 0; i < batch.getCommandsCount(); i++) {
            long command = Long.parseLong(batch.getCommands(i).toStringUtf8());
            if (Fence.inTime(batch, i)) {
                require(!late.contains(command), "a command took effect after its deadline");
                require(applied.add(command), "a command took effect twice");
            }
        }
    }

    private void changed(Batch batch) {
        Members members = batch.getMembers();
        Membership next = Membership.of(members);
        boolean forced = batch.getNonce() != 0 && members.getIndex() > 1;
        require(
                !forced || lastMembers.voters().stream().anyMatch(declaredLost::contains),
                "a leader chose its own members, though no voter was declared lost");
        require(
                !forced || !lastMembers.joint() || next.votes(lastMembers.pending()),
                "a survivor passed over the pending replica");
        require(
                forced
                        || next.voters().equals(lastMembers.voters())
                        || Set.copyOf(next.members()).equals(Set.copyOf(lastMembers.members())),
                "a voter came or went in one step");
        for (int voter : members.getVotersList()) {
            // The survivor of a pair must go on with the pending replica, whoever that is.
            boolean needed = forced && voter == lastMembers.pending();
            require(
                    lastMembers.votes(voter) || needed || !lastMembers.fences(voter, Seats.THREE) || !seated,
                    "a fenced holder got a vote");
        }
        changes += next.members().equals(lastMembers.members()) && next.voters().equals(lastMembers.voters()) ? 0 : 1;
        lastMembers = next;
        committedMembers.add(members);
        forcedChanges += forced ? 1 : 0;
    }

    void believesCommitted(Members members) {
        require(
                lookingAway || committedMembers.contains(members),
                "a replica keeps a membership that was never committed");
    }

    /** The index of the last entry that any replica has applied. */
    int committed() {
        return history.size() - 1;
    }

    /** Others now rely on this replica, whose disk was lost, so it must hold all that was committed when it started. */
    void rejoined(Storage log, int committedAtStart) {
        Position needed = history.get(committedAtStart).position();
        require(
                !watchesObligations() || needed.index() <= log.base().index() || log.contains(needed),
                "a replica rejoined without a committed entry");
    }

    long changes() {
        return changes;
    }

    /** Those that opened a term, after the loss of one voter of two. */
    long forcedChanges() {
        return forcedChanges;
    }

    void acknowledged(long index) {
        lastAcknowledgedWrite = Math.max(lastAcknowledgedWrite, index);
        lastObserved = Math.max(lastObserved, index);
    }

    /** A read that begins now must see at least this index: some client already has. */
    long lastObserved() {
        return lastObserved;
    }

    void read(long mustSee, AppState seen) {
        require(seen.position().index() >= mustSee, "a read was stale");
        lastObserved = Math.max(lastObserved, seen.position().index());
        reads++;
    }

    void holdsEveryWrite(AppState state) {
        int index = (int) state.position().index();
        require(index >= lastAcknowledgedWrite && history.get(index).equals(state), LOST_WRITE + " in the end");
    }

    long lastAcknowledgedWrite() {
        return lastAcknowledgedWrite;
    }

    long reads() {
        return reads;
    }

    long fenced() {
        return late.size();
    }

    long elections() {
        return leaders.size();
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new AssertionError(otherwise);
        }
    }
}
