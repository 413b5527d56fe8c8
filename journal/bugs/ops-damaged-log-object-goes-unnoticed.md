# Open: a leader ships on behind a damaged object of its archived log

**Found by** a model-run review of the code.

**How it shows.** An object in the middle of the log loses its last byte. The cluster starts, and `status` shows nothing. `restore` then fails with "does not match" for every later time up to the next base, which may be a day away.

**Cause.** A new leader checks the log since the last base by its objects' names, and reads only the last. So it does notice a deleted object, as the script's `--control` shows. Nothing reads the others back.

**Rejected on paper.** Reading them all after each election: that is up to 43,000 objects, and no log would be shipped meanwhile. A slow check in the background that ends in a new base would do, and was not built.

**Test.** The script of this name, which is expected to fail.
