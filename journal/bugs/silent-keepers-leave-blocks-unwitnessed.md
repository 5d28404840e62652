# Silent keepers left blocks unwitnessed

An independent tester, a model, found it. Two members were silent and a third was up. The third had no attestation 7 s after a call, which was then lost. With the second of three peers down, only one ever got a copy (`second-keeper-has-no-stand-in`).

Two tellers each tried every second member, one at a time, for 10 s each.

One teller now draws on all of them, and tells another after half a second of silence. A slow keeper so costs a third telling.

`TestSilentPeersAreNotWaitedFor` and `TestTheFirstTwoPeersThatWillKeepALedgersBlocksGetThem` show them.
