# A worker never recovered from a backlog on many lanes

An independent tester, a model, started a Go worker of 10 ms a call on 32 calls in each of 128 lanes. In 170 s it accepted 16,930 offers, and 256 calls were executed.

The gateway offered 32 calls of every pair at once, and `Work` sent no vote until it had answered the whole response. By then each pair's first call had
stalled, which voided the votes and had the calls offered again, behind the stale ones.

A stream now has one window, and `Work` takes pairs in turns and sends votes as it makes them. [The design](../offer-window.md) has the options and the cost. The same
backlog is worked off in 45 s, with no stall.

`TestAStreamsPairsShareOneWindowAndEachHasItsFirstCallOffered` and `TestAVoteIsSentWhileTheHandlerIsAtWorkOnOtherPairs` show the two causes.
