package dev.tallowpay.control.sim;

import dev.tallowpay.raft.sim.Mutant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Bugs planted in a copy of the source, each with the scenario that must find it. With {@code -Dsim.hunt=1000} the random
 * simulation must find them within so many seeds instead, which takes minutes.
 */
final class PlantedBugTest {
    private static final Path SOURCES = Path.of("src/main/java/dev/tallowpay/control");
    private static final long HUNT = Long.getLong("sim.hunt", 0);

    private record Planted(Mutant bug, Runnable scenario) {}

    private static final List<Planted> BUGS = List.of(
            new Planted(
                    new Mutant(
                            "a retirement ends once any group refuses the key",
                            "leader/KeySteps",
                            ".allMatch(group -> heard.reports(",
                            ".anyMatch(group -> heard.reports("),
                    new WrongAnswersTest()::aRetirementDoesNotEndWhileAGroupIsDown),
            new Planted(
                    new Mutant(
                            "zones are ignored",
                            "plan/HostChooser",
                            "return domains < ENOUGH ||",
                            "return domains > 0 ||"),
                    new RepairTest()::aLostZoneIsNotRebuiltInAnother),
            new Planted(
                    new Mutant("a storm is repaired", "leader/Absences", "storm = isStorm(cluster);", "storm = false;"),
                    new RepairTest()::nothingIsRepairedInAStormNorSoonAfterIt),
            new Planted(
                    new Mutant(
                            "a repair does not wait",
                            "leader/Absences",
                            "repairAfterNanos(cluster) << givenUp",
                            "repairAfterNanos(cluster) / 4 << givenUp"),
                    new RepairTest()::aReplicaThatReturnsInTimeIsLeftAlone),
            new Planted(
                    new Mutant("all repairs run at once", "leader/ReplicaSteps", "MAX_COPIES = 3;", "MAX_COPIES = 30;"),
                    new RepairTest()::aHostDiesAndIsRepairedInItsZoneAndThenASecond),
            new Planted(
                    new Mutant("a predecessor goes while it has a vote", "leader/ReplicaSteps", "out && ", ""),
                    new OperatorScriptsTest()::operatorAddedHostsMixZones),
            new Planted(
                    new Mutant(
                            "a group closes before the others have detached",
                            "leader/GroupSteps",
                            "enter(draft, group, Group.Stage.DETACHING)",
                            "enter(draft, group, Group.Stage.CLOSING)"),
                    new ApplyTest()::aGroupStaysWhileAnotherMayHaveCreditsForIt),
            new Planted(
                    new Mutant(
                            "a group goes before it has delivered its credits",
                            "leader/GroupSteps",
                            "hasClosed(id, id) && ",
                            ""),
                    new ApplyTest()::aGroupStaysWhileItMayHaveCreditsForOthers),
            new Planted(
                    new Mutant(
                            "a leader in doubt sets its group's mark",
                            "leader/Observations",
                            "report.getLeader().getDoubt() == 0 && !report.getLacksHistory()",
                            "true"),
                    new OperatorScriptsTest()::operatorHealthyGroupWaitsForAnother),
            new Planted(
                    new Mutant(
                            "a slot's group passes for its epoch",
                            "state/SlotTable",
                            "rival.getEpoch() > own.getEpoch() ? rival : own",
                            "rival.getGroup() > own.getGroup() ? rival : own"),
                    new ApplyTest()::aNumberOfAClosedGroupIsNotUsedAgain));

    static IntStream bugs() {
        return IntStream.range(0, BUGS.size());
    }

    @ParameterizedTest
    @MethodSource("bugs")
    void isFound(int number, @TempDir Path scratch) throws IOException, ReflectiveOperationException {
        Mutant bug = BUGS.get(number).bug();
        if (HUNT > 0) {
            bug.assertFoundBy(SimulationTest.class, LongStream.range(0, HUNT), SOURCES, scratch);
        } else {
            bug.assertFoundBy(PlantedBugTest.class, LongStream.of(number), SOURCES, scratch);
        }
    }

    static String failureOf(long number) {
        try {
            BUGS.get((int) number).scenario().run();
            return "";
        } catch (AssertionError failure) {
            return failure.toString().lines().limit(2).collect(Collectors.joining(" "));
        }
    }
}
