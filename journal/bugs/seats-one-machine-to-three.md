# Spreading one machine over three gave up a replica too early

Found by a model-run outside test. On the first machine, which had never needed `--host`, `apply` stopped a replica and tried to start it at another machine's address. The group fell to two copies.

**Cause.** A folder without a host's name took every host for its own, and a move within a folder is a restart.

**Fix.** A node is local only if the machine can listen on its address (`OwnHosts`). That also tells the old machine from the new when a host's name passes on. A restart at another address
now changes the map before it stops the node.

**Test.** `OwnHostsTest.aFolderWithoutAHostsNameDoesNotTakeOtherMachinesNodesForItsOwn`.

**Cost and limits.** Several folders on the loopback addresses of one machine cannot be told apart this way, and need `--host`.
