# `run` refused a machine's second container

**Found by** a model-run outside test: with a process namespace for each node, five of six were refused as "a copy of a running cluster".

**Cause.** A node that answered on the folder's ports, and whose process was not in /proc, was taken for another folder's.

**Fix.** A node's `/status` has `folder`, the device and inode of its working directory, which are the same through any mount. Only a different one means a copy.
A second `run` of a node that is running in another container is refused by the same answer. Nodes of 0.4.0 do not say, and are judged as before.

**Test.** `CopiesTest`. **Cost.** One request to the admin port of each node that is about to be launched.
