# Over sixty faulty members could keep large deliveries from a node

A model that reviewed [the bound on relays' memory](many-relays-exhaust-a-node-together.md) found it, and it was a known issue. It has been shown on the accounts alone, and not on real processes.

**Cause.** When relays held 256 MiB, the member that held most lost a connection. With 127 faulty members that held 3 MiB each, that was always the sound one with a delivery of 4 MiB.

**Fix.** At one instant the two cannot be told apart, but over time they can: the faulty must keep the memory full, and a delivery passes. If no member holds over 16 MiB, the one with the highest average over the last minute loses.
Among equals it is the last to have grown. So each of *n* members is sure of 256/*n* MiB on average, in parts of any size up to 16 MiB.

To make the newcomer wait for room was the other design. It needs a deadline for those who hold the room, which a sound relay on a slow link would miss.

**Cost.** A reading of the clock and one exponential for each message to or from a relay, which was not timed. Beside 127 faulty members, an 8 MiB delivery that takes over about 17 s can still be cut.

**Tests.** `TestManyFaultyAccountsCostNoSoundRelayItsStream` was the expected failure. `TestFaultyAccountsThatKeepTheMemoryFullKeepNoLargeDeliveryOut` has the sound relay come last.
