# Why the Cosmos expiry test can fail on a starved machine

`TestTrustIsRenewedOrExpires` had failed at a load of 190 on 32 cores, and nobody knew why. It was run with all its processes on one core, beside
busy loops. It passed beside 3, 10 and 30 of them, five runs in all, and failed beside 70.

There the peer's node took its first block 2 s after the chain's first root had expired. The test gives a root 16 s from the writing of the network
file, and the programs took longer than that to start. The peer then refused the chain, as it should. The chain's blocks were often 6 s apart, so a later
root would have been at risk too.

No fault of the product showed, and the test is unchanged. Expiry is by the clocks of separate processes, so a longer period is the only slack that
it could be given.
