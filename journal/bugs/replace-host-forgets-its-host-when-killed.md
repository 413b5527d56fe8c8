# A killed `replace --host` could not be repeated

**Found by** [the script that kills each command at each step](../../harness/finds/seats-commands-killed-at-each-step/run), in a run of all the scripts of fixed bugs.

**How it showed.** The command was killed on the new host, just after it had set the edited `topology.yaml` aside. Its repeat exited 2 with "the cluster has no host 'd'", although the host had been added.

**Cause.** A folder takes up a view first, and then the topology that the view carries. The command looked for the host in the topology.

**Fix.** It looks in the view. The next view that the folder takes up brings the topology with it.

**Test.** `ReplacementTest.aHostThatWasAddedIsKnownEvenIfTheCommandDiedBeforeItWroteTheTopology` failed before. So did the script, in two runs of two.
