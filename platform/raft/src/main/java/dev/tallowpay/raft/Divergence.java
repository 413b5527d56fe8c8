package dev.tallowpay.raft;

import dev.tallowpay.raft.wire.Ancestry;
import dev.tallowpay.raft.wire.Mark;
import java.util.List;
import java.util.stream.Stream;

/** Tells from their {@link Marks} whether two replicas hold different histories. */
final class Divergence {
    private Divergence() {}

    /** Never true of two replicas of one group, however old either's disk is, once both have a random opening. */
    static boolean strangers(Ancestry a, Ancestry b) {
        return anyTermOpenedTwice(a, b) || anyEntryDiffers(a, b) || commitsCross(a, b) || nothingInCommon(a, b);
    }

    /** A term has one leader, who opens it once. */
    private static boolean anyTermOpenedTwice(Ancestry a, Ancestry b) {
        List<Mark> theirs = openings(b).toList();
        return openings(a).anyMatch(x -> theirs.stream().anyMatch(y -> x.getTerm() == y.getTerm() && !x.equals(y)));
    }

    /** Within one history, index and term do name an entry. */
    private static boolean anyEntryDiffers(Ancestry a, Ancestry b) {
        List<Mark> theirs = marks(b).toList();
        return marks(a).anyMatch(x -> theirs.stream()
                .anyMatch(y -> x.getIndex() == y.getIndex() && x.getTerm() == y.getTerm() && !x.equals(y)));
    }

    /** Committed entries form one log, in which terms never fall. Copies that both ran on break that. */
    private static boolean commitsCross(Ancestry a, Ancestry b) {
        List<Position> theirs = committed(b).toList();
        return committed(a).anyMatch(x -> theirs.stream().anyMatch(y -> falls(x, y) || falls(y, x)));
    }

    private static boolean falls(Position from, Position to) {
        return from.index() <= to.index() && from.term() > to.term();
    }

    /** Copies of one state that have no log yet may have no marks, but stand at the same place. */
    private static boolean nothingInCommon(Ancestry a, Ancestry b) {
        List<Mark> theirs = marks(b).toList();
        boolean samePlace = a.getCommitIndex() > 0 && commit(a).equals(commit(b));
        return a.getEstablished() && b.getEstablished() && !samePlace && marks(a).noneMatch(theirs::contains);
    }

    private static Stream<Mark> openings(Ancestry of) {
        return Stream.concat(of.getLineage().getOpeningsList().stream(), of.getUncommittedList().stream());
    }

    private static Stream<Mark> marks(Ancestry of) {
        return Stream.concat(openings(of), of.getLineage().getSamplesList().stream());
    }

    private static Stream<Position> committed(Ancestry of) {
        return Stream.concat(
                Stream.of(commit(of)),
                of.getLineage().getOpeningsList().stream()
                        .flatMap(mark -> Stream.of(
                                new Position(mark.getIndex() - 1, mark.getPreviousTerm()),
                                new Position(mark.getIndex(), mark.getTerm()))));
    }

    private static Position commit(Ancestry of) {
        return new Position(of.getCommitIndex(), of.getCommitTerm());
    }
}
