package dev.tallowpay.raft;

import static dev.tallowpay.raft.Ballot.NOBODY;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Members;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who makes up a group. One voter comes or goes at a time, by joint consensus:
 *
 * <pre>
 * voters  &lt;-&gt;  voters and one pending  &lt;-&gt;  voters, with the pending one
 * </pre>
 *
 * In the middle a {@link Quorum} is a majority both with the pending replica and without it, and the next step, in either
 * direction, is written only once that has committed. Raft could change one voter in one step, but a replica with an old
 * disk could then ask enough of the voters that it remembers, and none of them would know of the change.
 *
 * @param at the entry that made it
 * @param pending is about to get a vote or to lose it, and does not stand for election
 * @param incumbents those that have had a vote, and whom no later voter {@link Placement#replaces}
 */
public record Membership(Position at, List<Integer> voters, int pending, List<Integer> incumbents) {
    static final Membership UNSTATED = foundedBy(RaftConfig.DEFAULT_FOUNDERS);

    /** The protobuf tag of {@code Batch.members}, with which an entry begins if it has that field. */
    private static final byte TAG = Batch.MEMBERS_FIELD_NUMBER << 3 | 2;

    static Membership foundedBy(List<Integer> founders) {
        return new Membership(Position.ORIGIN, founders, NOBODY, founders);
    }

    /** Lets a log find these entries among millions without parsing any. */
    public static boolean beginsChange(byte firstOfPayload) {
        return firstOfPayload == TAG;
    }

    public static boolean isChange(ByteString payload) {
        return !payload.isEmpty() && beginsChange(payload.byteAt(0));
    }

    /** Data that names no voters stands for the {@link RaftConfig#DEFAULT_FOUNDERS}. */
    public static Membership of(Members stored) {
        return stored.getVotersCount() == 0
                ? UNSTATED
                : new Membership(
                        new Position(stored.getIndex(), stored.getTerm()),
                        stored.getVotersList(),
                        stored.hasPending() ? stored.getPending() : NOBODY,
                        stored.getIncumbentsList());
    }

    Members toWire() {
        Members.Builder members = Members.newBuilder()
                .setIndex(at.index())
                .setTerm(at.term())
                .addAllVoters(voters)
                .addAllIncumbents(incumbents);
        return (joint() ? members.setPending(pending) : members).build();
    }

    /** The payload of the entry that makes this the membership. */
    ByteString changeAt(Position position) {
        Members members = new Membership(position, voters, pending, incumbents).toWire();
        return Batch.newBuilder().setMembers(members).build().toByteString();
    }

    /** Whether a replica would know this membership from the log alone. */
    boolean logged() {
        return at.index() > 0 || equals(UNSTATED);
    }

    Quorum quorum() {
        return new Quorum(joint() ? List.of(voters, members()) : List.of(voters));
    }

    /** Leaves the pending replica out of account. */
    Quorum majorityOfVoters() {
        return new Quorum(List.of(voters));
    }

    public boolean votes(int replica) {
        return voters.contains(replica);
    }

    /** Whether a replica that replaces this one has had a vote. */
    public boolean fences(int replica, Placement placement) {
        return incumbents.stream().anyMatch(incumbent -> placement.replaces(incumbent, replica));
    }

    /** Whether the replica has a vote, and nobody whom it replaces is left. */
    boolean settles(int replica, Placement placement) {
        return votes(replica) && members().stream().noneMatch(other -> placement.replaces(replica, other));
    }

    /** The voters and the pending replica. */
    public List<Integer> members() {
        return joint() ? plus(voters, pending) : voters;
    }

    public boolean joint() {
        return pending != NOBODY;
    }

    Membership orLater(Membership other) {
        return at.covers(other.at) ? this : other;
    }

    /** A voter begins to leave, or a learner to join. */
    Membership withPending(int replica) {
        return new Membership(
                at, voters.stream().filter(voter -> voter != replica).toList(), replica, incumbents);
    }

    Membership withoutPending() {
        return new Membership(at, voters, NOBODY, incumbents);
    }

    /** A successor takes its predecessor's place in the list of incumbents, which release 0.4.0 reads by position. */
    Membership withVoter(int replica, Placement placement) {
        List<Integer> latest = Stream.concat(
                        incumbents.stream().map(earlier -> placement.replaces(replica, earlier) ? replica : earlier),
                        fences(replica, placement) ? Stream.empty() : Stream.of(replica))
                .distinct()
                .toList();
        return new Membership(at, plus(voters, replica), NOBODY, latest);
    }

    private static List<Integer> plus(List<Integer> replicas, int replica) {
        return Stream.concat(replicas.stream(), Stream.of(replica)).sorted().toList();
    }
}
