# An edit of a left-out host's topology.yaml undid an earlier apply

**Found by** a model-run outside test, as a lead from the code.

**How it showed.** A host that is left out of an `apply` keeps its old `topology.yaml`. Any later edit of it, even of `heap_mib`, made `apply` or `up` there ask for the whole old shape:
added nodes were to go, and replicas to move back to a host that had left.

**Cause.** Only a file with no edit at all gave way to the map.

**Fix.** The file is compared with what it said when it was last put in force (`TopologyEdit`). If its shape is untouched, the map's shape counts, with the file's settings.
If the shape was edited, and an untouched tier or host differs from the map, the command refuses and names it. `--topology` takes a file as it is.
Considered and dropped: merging there too. A file that was copied to every host to take a change back would then mean something else on the left-out host.

**Test.** `TopologyEditTest`, of which two cases failed before. It was not shown on real processes.

**Cost.** Taking a change back from a host that missed it needs `--topology`.
