# Floods through many slow Send handlers crowd out a quiet one

An independent tester, a model, flooded eight services whose `Send` handlers took 28 ms. A ninth had 7 of 20 calls saved, where rules 3 saved all. With three floods it had all.

This is open. The floods spend the pool before the quiet call's place in the block, so it has only [the run of a rested service](bug-slow-send-flood-starves-a-quiet-service.md), once in as many
blocks as there are slow senders. The refusals are explicit, and a retry gets through.

A shorter rest lets the floods take that run in every block. A fair turn needs a limit of no runs for a service that has just had its share, and zero means unlimited in a block's limits. I did not try a new encoding.

`TestManyFloodsOfSlowSendsLeaveAQuietServiceItsTurn` shows it, as an expected failure.
