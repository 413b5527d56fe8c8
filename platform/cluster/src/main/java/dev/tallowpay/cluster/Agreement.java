package dev.tallowpay.cluster;

import dev.tallowpay.node.map.ClusterMap;
import dev.tallowpay.node.map.Motion;
import dev.tallowpay.node.map.Vote;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One change of the map, as a proposer in Paxos. Each version is decided by itself, by the {@link Electorate} of the
 * version before. So a version has one text, and a change takes effect only on the very map that it was made from.
 */
final class Agreement {
    sealed interface Outcome {}

    /** The change is in this map, or the newest map did not need it. */
    record Made(ClusterMap map) implements Outcome {}

    /** Another change came first, and this map is to be tried next. */
    record Overtaken(ClusterMap map) implements Outcome {}

    /** Another command is asking at the same time. */
    record Outbid() implements Outcome {}

    record NoMajority(List<String> silent) implements Outcome {}

    /** This host holds a map of another history. */
    record Rival(String host) implements Outcome {}

    private final UnaryOperator<ClusterMap> change;
    private final Set<String> gone;
    private final RandomGenerator random;
    private @Nullable ClusterMap proposed;

    /** @param gone hosts that an operator says run no more. They are done without only if that is the only way */
    Agreement(UnaryOperator<ClusterMap> change, Set<String> gone, RandomGenerator random) {
        this.change = change;
        this.gone = gone;
        this.random = random;
    }

    /** Whether some host may hold a proposal of this change, which a later command would then put in force. */
    boolean hasProposed() {
        return proposed != null;
    }

    /** @param hosts puts a motion to the base's electorate, and returns the votes of those that answer */
    Outcome attempt(ClusterMap base, Function<Motion, Map<Voter, Vote>> hosts) {
        if (base.equals(proposed)) {
            return new Made(base);
        }
        int version = base.version() + 1;
        Map<Voter, Vote> looks = hosts.apply(Motion.look(version));
        Electorate all = Electorate.of(base);
        Electorate voters = all.given(looks, gone);
        long highest = looks.values().stream().mapToLong(Vote::highest).max().orElse(0);
        Optional<Outcome> obstacle = obstacle(base, voters, looks, highest);
        if (obstacle.isPresent()) {
            return obstacle.get();
        }
        ClusterMap next = change.apply(base);
        if (next.equals(base) && lastAccepted(looks).isEmpty()) {
            return new Made(base);
        }

        // The lower half tells this command's ballot from another's of the same round.
        long ballot = ((highest >> Integer.SIZE) + 1) << Integer.SIZE | Integer.toUnsignedLong(random.nextInt());
        Map<Voter, Vote> promises = hosts.apply(new Motion(version, ballot, Optional.empty()));
        obstacle = obstacle(base, voters, promises, ballot);
        if (obstacle.isPresent()) {
            return obstacle.get();
        }
        Optional<ClusterMap> earlier = lastAccepted(promises);
        if (earlier.isEmpty() && next.equals(base)) {
            return new Made(base);
        }
        ClusterMap agreed = earlier.orElse(next).asAgreed();
        ClusterMap proposal = voters.equals(all) ? agreed : agreed.withBreak();
        if (earlier.isEmpty()) {
            proposed = proposal;
        }
        return obstacle(base, voters, hosts.apply(new Motion(version, ballot, Optional.of(proposal))), ballot)
                .orElseGet(() -> proposal.equals(proposed) ? new Made(proposal) : new Overtaken(proposal));
    }

    private static Optional<Outcome> obstacle(ClusterMap base, Electorate voters, Map<Voter, Vote> votes, long ballot) {
        Optional<Outcome> rival = votes.entrySet().stream()
                .filter(vote -> vote.getValue().held().isRivalOf(base))
                .findFirst()
                .map(vote -> new Rival(vote.getKey().host()));
        Optional<Outcome> later = votes.values().stream()
                .map(Vote::held)
                .filter(held -> held.follows(base))
                .max(Comparator.comparingInt(ClusterMap::version))
                .map(Overtaken::new);
        if (rival.isPresent() || later.isPresent()) {
            return rival.or(() -> later);
        }
        if (!voters.canDecide(votes)) {
            return Optional.of(new NoMajority(Voter.names(voters.hostsBut(votes.keySet()))));
        }
        Map<Voter, Vote> inFavour = votes.entrySet().stream()
                .filter(vote -> vote.getValue().highest() <= ballot)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        return voters.canDecide(inFavour) ? Optional.empty() : Optional.of(new Outbid());
    }

    /** It may have been decided already, by a command that did not live to say so. */
    private static Optional<ClusterMap> lastAccepted(Map<Voter, Vote> votes) {
        return votes.values().stream()
                .max(Comparator.comparingLong(Vote::acceptedIn))
                .flatMap(Vote::accepted);
    }
}
