# A pair that was late long ago was held for another's sake

An independent tester, a model, had a pair make one call during an outage, and then none. Later another service's worker fell behind. The first pair's callee was prompt,
but 188 of its next 200 calls were refused: it was "held to 1 unsettled calls".

A late receipt [sets its pair's hold](../fan-in.md), which applies whenever the peer is behind. Only the pair's next receipt changed it, however long that took.

Under rules 4 a pair's record notes when its hold was set. A call with none ahead of it ends a hold that is older than the time for which a peer counts as behind, 8 s or more.
Ending it whenever the pair is empty was not tried: a pair that sends in bursts would then never be held. Nor was plain expiry, which would free the pairs that wait longest.

**Cost:** a pair that has been idle for so long gets its first burst past an overloaded peer's hold, as a new pair does. A held pair's record is about 6 bytes longer.

`TestR8APairThatWasLateLongAgoIsNotHeldForOthers` was seen to fail without the change.
