# Catalog uploads filled the store's heap

**Found.** A model-run outside test uploaded 4,200 prices for one merchant after another. With a heap of 32 MiB, two replicas ran out of memory at 1.68 million.

**Cause.** `WriteBuffer.clear` kept each slot's array, so every slot held the memory of its largest burst. The index buffers also keep their arrays, but have one each, which a flush bounds.

**Fix.** `clear` gives the arrays back. The script now takes all 2.52 million prices.

**Test.** `WriteBufferTest.burstsInOneSlotAfterAnotherLeaveNothingOnTheHeap`, seen to fail on the old code.

**Cost.** The arrays grow again after each flush: 16 to 32 bytes of garbage for each write to the table. Not measured.
