# A ledger that was put back did not wait for a slow witness

It was a known limit, which an independent tester, a model, reproduced. The only peer was paused for 8 s, or a second away. The ledger waited 3 s, and
then gave a settled call's index to another.

Silence was taken for "no later block", and each request ended after those 3 s, so a distant peer could never answer.

A ledger whose data may have gone back now waits until a peer has answered, and a request gets a minute. [The design](../later-blocks.md) says when, and
what remains. The cost is availability: after a boot, a ledger none of whose peers is up saves and answers nothing until one is, or until `ferry
vouch`.

`TestASlowPeerIsWaitedFor`, `TestWhomALedgerWaitsFor` and `TestALedgerThatWasPutBackWaitsForItsOnlyPeer` show it.
