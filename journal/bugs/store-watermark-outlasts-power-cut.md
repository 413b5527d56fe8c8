# No test showed that a watermark outlasts a power cut

**Found by** a reading of [the fix that added its sync](store-watermark-gaps.md).

**How it showed.** It did not: the sync was right, and only untested.

**The run.** A young cluster on an ext4 image loses power 8 s after its last write, and an unsynced file shows that the cut was real. All six watermarks were as before. In a build without the file's sync, all six went back.

**Tests.** [The script](../../harness/finds/store-watermark-outlasts-power-cut/run), and `WatermarkFileTest.itsNameAndEveryWriteAreSyncedWhileItStaysOpen`, which watches the JVM's syncs.
