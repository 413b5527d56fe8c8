# Open: `replace --host` changes more of the topology than its host

**Found by** a model-run outside test of the operator's tools.

**How it shows.** Host b had a store heap of 320 MiB and the others 160. `replace --host d` on a gave b 160. And `up` on d, with a copy of a's edit, exited 2: "topology.yaml was older".

**Tried.** A spec that says it only adds hosts, and keeping the new host's place in the edit. Unit tests and the script passed with that. `HostsTest` did not finish on a busy machine, so the change was left out.

**Test.** The script of this name tries only the `up`. It has not been run without the change, so that cause is inferred.
