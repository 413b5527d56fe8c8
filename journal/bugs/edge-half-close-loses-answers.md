# A caller who half-closed lost its answers

**Found by** a model-run outside test.

**How it showed.** Over 64 pipelined checkouts followed by `shutdown(SHUT_WR)` lost their last 65 answers, and two of those were charged. A single answer larger than the socket's buffer was cut off too, over both protocols.

**Cause.** After the peer's FIN, Netty's channel waits for no event. Netty 4.2.21 then deletes the socket from the epoll set but still records it as added (read in the bytecode of `EpollIoHandler`, and in netty/netty#16689). The next wish for an event modifies an entry that is gone, and the error closes the channel.

A second cause hid behind it. At a FIN Netty reads all that the socket holds, though reading is switched off, and `HttpServerCodec` ends a connection with over 2,048 requests decoded ahead.

**Fix.** `KeptInEpoll` wraps every loop's transport, the links' included, and replaces an empty event mask by `EPOLLET` alone. That asks for nothing, and keeps a hang-up from being reported on every turn. The session now uses Netty's decoder and encoder directly, so only the limit on held memory bounds what is decoded ahead.

**Test.** `PipeliningTest.aBatchIsAnsweredWholeAfterAHalfClose` and `anAnswerLargerThanTheSocketsBuffersIsSentWholeAfterAHalfClose`: all four cases failed before. The script and its control exit 0.

**Cost.** One more call for each change of a socket's event mask. Not measured by itself.

**What failed.** Doing nothing in `setReading` after the FIN would have cured the batch and not the large answer, which needs `EPOLLOUT`.
