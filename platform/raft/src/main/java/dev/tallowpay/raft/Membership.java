package dev.tallowpay.raft;

import static dev.tallowpay.raft.Holders.NOBODY;

import com.google.protobuf.ByteString;
import dev.tallowpay.raft.wire.Batch;
import dev.tallowpay.raft.wire.Members;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who makes up a group. It has two voters or three, and any two are a quorum. It changes one entry at a time:
 *
 * <pre>
 * three voters  &lt;-&gt;  two voters and a witness  &lt;-&gt;  two voters
 * </pre>
 *
 * A witness has no vote, but a replica that starts must hear from it. The middle step commits only on both voters'
 * disks, and the next is written only after that. So if one disk is lost, another still shows who may have become a
 * voter, and any log without a witness proves that its last one had lost its vote for good.
 *
 * @param at the entry that made it
 * @param seated for each seat, the latest holder that has had a vote. Earlier ones are fenced: they never get one again
 */
public record Membership(Position at, List<Integer> voters, int witness, List<Integer> seated) {
    static final Membership FOUNDERS = new Membership(Position.ORIGIN, List.of(0, 1, 2), NOBODY, List.of(0, 1, 2));

    /** The protobuf tag of {@code Batch.members}, with which an entry begins if it has that field. */
    private static final byte TAG = Batch.MEMBERS_FIELD_NUMBER << 3 | 2;

    /** Lets a log find these entries among millions without parsing any. */
    public static boolean beginsChange(byte firstOfPayload) {
        return firstOfPayload == TAG;
    }

    public static boolean isChange(ByteString payload) {
        return !payload.isEmpty() && beginsChange(payload.byteAt(0));
    }

    /** Data from before groups could change has no members, which stands for the founders. */
    public static Membership of(Members stored) {
        return stored.getVotersCount() == 0
                ? FOUNDERS
                : new Membership(
                        new Position(stored.getIndex(), stored.getTerm()),
                        stored.getVotersList(),
                        stored.hasWitness() ? stored.getWitness() : NOBODY,
                        stored.getSeatedList());
    }

    Members toWire() {
        Members.Builder members = Members.newBuilder()
                .setIndex(at.index())
                .setTerm(at.term())
                .addAllVoters(voters)
                .addAllSeated(seated);
        return (hasWitness() ? members.setWitness(witness) : members).build();
    }

    /** The payload of the entry that makes this the membership. */
    ByteString changeAt(Position position) {
        Members members = new Membership(position, voters, witness, seated).toWire();
        return Batch.newBuilder().setMembers(members).build().toByteString();
    }

    public boolean votes(int holder) {
        return voters.contains(holder);
    }

    public boolean fences(int holder) {
        return holder < seated.get(Holders.seat(holder));
    }

    /** Whether the holder has a vote, and no earlier holder of its seat is left. */
    public boolean settles(int holder) {
        return votes(holder) && members().stream().noneMatch(other -> Holders.precedes(other, holder));
    }

    /** The voters and the witness. */
    public List<Integer> members() {
        return hasWitness() ? plus(voters, witness) : voters;
    }

    public boolean hasWitness() {
        return witness != NOBODY;
    }

    public boolean isPair() {
        return voters.size() == 2;
    }

    Membership orLater(Membership other) {
        return at.covers(other.at) ? this : other;
    }

    /** A voter of three loses its vote, or a learner joins a pair. */
    Membership withWitness(int holder) {
        return new Membership(
                at, voters.stream().filter(voter -> voter != holder).toList(), holder, seated);
    }

    Membership withoutWitness() {
        return new Membership(at, voters, NOBODY, seated);
    }

    Membership withVoter(int holder) {
        List<Integer> latest = seated.stream()
                .map(earlier -> Holders.precedes(earlier, holder) ? holder : earlier)
                .toList();
        return new Membership(at, plus(voters, holder), NOBODY, latest);
    }

    private static List<Integer> plus(List<Integer> holders, int holder) {
        return Stream.concat(holders.stream(), Stream.of(holder)).sorted().toList();
    }
}
