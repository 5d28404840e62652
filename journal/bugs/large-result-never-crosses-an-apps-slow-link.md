# Large results never crossed an app's slow link

An independent tester, a model, had a Go app wait for two results of 250 kB over 256 kbit/s. Neither came in 150 s, over 30 connections. At 500 kbit/s they took 17 s. The third release did the same.

HTTP/2 pings after 2 s without a whole frame, and a frame of 64 KiB takes longer on that link. The answer to the ping waited behind the data, so the client dropped a connection that was moving, and began again.

The client still pings, but now gives up only when no byte has come for the same 4 s. It counts short waits, so that its own pause is not taken for the server's silence. Smaller frames were the first idea, and would only have moved the limit.

**Cost:** a deadline is set for each read of an app's connection. A server that trickles bytes keeps its connection, though `Patience` still ends a request.

`TestAnAnswerThatKeepsComingIsNotGivenUp` failed without the fix. `TestAServerThatFallsSilentIsGivenUp` holds the other side, and caught a first version that gave `deadline_exceeded`.

Uploads are as before. The server acknowledges whole frames, so at 100 kbit/s one call of 250 kB took three connections and 82 s.
