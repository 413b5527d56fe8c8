# A command that was killed as it launched a node lost track of it

**Found by** a model-run outside test, with SIGKILL between a launch and the writing of its pid file. The repeated `apply` stopped that node as a stray and exited 0, and `up` failed every time.

**Cause.** The process became a node whether or not the command lived to record it.

**Fix.** It now waits in a shell for one line on its input, which the command sends after writing the pid file. If the command dies first, the input ends and the process exits.
Adopting unknown nodes from /proc was the other way, but every reader of pid files would have had to look, and a process that has not reached `java` yet would be missed.

**Test.** `SetupTest.aProcessThatCouldNotBeRecordedNeverBecomesANode`. **Cost.** One more `exec` for each launch.

**Since [the control group](../control-group.md),** the agent launches the nodes that `apply` adds, so for those the script kills the agent.
