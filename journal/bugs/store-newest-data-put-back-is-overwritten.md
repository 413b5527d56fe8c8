# Putting the newest data back destroyed it

**Found by** a model-run outside test. Release 0.4.0 has it too.

**How it showed.** Two replicas crashed, and started on old disks beside a third that was behind. The group reported lost history, and the two got their newest disks back. The third then led, and cut ten paid checkouts from their logs.

**Cause.** The group had opened a later term meanwhile. After a crash a replica knew as committed only what its state had flushed, so the two histories did not seem to cross.

**Fix.** A replica whose log has its watermark reports that entry as committed. The third is then a stranger to two, and is refused until it is emptied, as after a clean stop.

**Test.** `WatermarkTest.aReplicaThatWentOnFromOldDataDoesNotOverwriteTheNewestThatHadCrashed`, and the script. Without the fix the test's last write got no answer in a minute.

**Cost.** None. From the code, the fix needs the watermarks, and a third replica that knows the later term to be committed. So the manual now says to empty a replica that has no newer data.
