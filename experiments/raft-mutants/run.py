#!/usr/bin/env python3
"""Plants one bug at a time in the Raft core, and counts the simulation's seeds that catch it: run.py SEEDS [NAME...]

Set JAVA_HOME to a JDK 25. The sources are not changed.
"""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

RAFT = Path(__file__).resolve().parents[2] / "platform/raft"
JDK = Path(os.environ["JAVA_HOME"]) / "bin"
MUTANTS = {
    "none": ("Raft", "", ""),
    "vote not spent": ("Rejoin", "Ballot.SPENT", "highestTerm == log.term() ? log.ballot().votedFor() : Ballot.NOBODY"),
    "term not adopted": ("Rejoin", "Math.max(reported, ", "Math.max(0, "),
    "votes below the floor": ("Rejoin", " && candidate.covers(floor)", ""),
    "stands below the floor": ("Election", "rejoin.caughtUp() &&", "rejoin.informed() &&"),
    "caught up before the term is synced": ("Rejoin", "log.durableTerm() >= highestTerm && ", ""),
    "old reports count": ("Rejoin", "report.getIncarnation() == member.incarnation() && ", ""),
    "never asks again": ("Rejoin", "!led && !caughtUp()", "!informed"),
    "old votes count": ("Election", "vote.getIncarnation() != member.incarnation()", "false"),
    "votes twice": ("Election", "votedFor == Ballot.NOBODY || votedFor == from", "true"),
    "follower acks before sync": ("Follower", "Math.min(verified, log.durable())", "verified"),
    "leader counts itself before sync": ("Leader", "Math.clamp(log.durable(),", "Math.clamp(log.last().index(),"),
    "commits earlier terms by count": ("Leader", "onQuorum >= openingIndex", "true"),
    "match never goes back": ("FollowerProgress", "match = 0;", ""),
    "reads unconfirmed": ("Leader", "Math.max(voters.getFirst().echoedRound(), voters.getLast().echoedRound())", "readRound"),
    "no fence": ("fence/Fence", "batch.getLogTimeMicros() < batch.getDeadlineMicros(command)", "true"),
}
COUNTER = """package dev.tallowpay.raft.sim;
class Count {
    public static void main(String[] args) {
        var failures = SimulationTest.runAll(0, Long.parseLong(args[0]), self -> dev.tallowpay.raft.Witnesses.ALL)
                .stream().filter(run -> !run.failure().isEmpty()).toList();
        System.out.println(failures.size() + " " + failures.stream().limit(1).map(run -> run.seed() + ": " + run.failure()).toList());
    }
}"""

with tempfile.TemporaryDirectory() as scratch:
    jars = Path(scratch, "jars")
    subprocess.run(["mvn", "-q", "-B", "-pl", "platform/raft", "-am", "test-compile", "dependency:build-classpath",
                    f"-Dmdep.outputFile={jars}"], cwd=RAFT.parents[1], check=True)
    built = f"{RAFT}/target/classes:{RAFT}/target/test-classes:{jars.read_text()}"
    for name in sys.argv[2:] or MUTANTS:
        file, right, wrong = MUTANTS[name]
        source = (RAFT / f"src/main/java/dev/tallowpay/raft/{file}.java").read_text()
        assert right in source, f"{name}: the code has changed"
        folder = Path(scratch, name)
        folder.mkdir()
        (folder / f"{Path(file).name}.java").write_text(source.replace(right, wrong, 1))
        (folder / "Count.java").write_text(COUNTER)
        subprocess.run([JDK / "javac", "-cp", built, "-d", folder, *folder.glob("*.java")], check=True)
        print(name, end=": ", flush=True)
        subprocess.run([JDK / "java", "-cp", f"{folder}:{built}", "dev.tallowpay.raft.sim.Count", sys.argv[1]], check=True)
