# The runs' tables of contents grew for ever

**Found.** From reading the code. Each run kept 8 bytes of heap for every block, 0.1 for each checkout, and writing or opening one took that again.

**Fix.** A run keeps at most 1/128 of the heap: the hash of every so many blocks, between which it searches the blocks themselves. The table is written and read in pieces. The file is as it was.
Reading the missing hashes from the file's own table was not used, because it has one checksum for all, and a flipped bit there would hide a paid key.

**Test.** `RunTest`. It sets the limit through a new parameter, so it could not be run on the old code.

**Cost.** Each run is read back once as it is written. With a heap of 512 MiB, a search of a run with over 89 million entries reads one more block for each doubling.
The number of runs still grows with the logarithm of the data. No long soak was run.
