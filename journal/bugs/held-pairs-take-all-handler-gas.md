# On a Cosmos chain, the retries of held pairs took all of a block's gas

An independent tester, a model, held 500 pairs on callbacks that ran out of gas. No other service then executed a call or applied an outcome,
not even one that uses no gas. Every block asked the held pairs first, and the module had one budget, which was unlimited until it was spent.

Under rules 4 the module tells the broker that work which uses gas is limited, so its [retries](../retries.md) get what ready pairs leave, and go
first in one block of four. Echo and worker services no longer wait for gas at all. While held pairs can use a whole block's gas, other calls that
need gas wait a block one time in four. Older rules are as they were, since this changes what a block does; an upgrade needs no gas, so a chain that is
stuck in this way can take one.

`TestHeldPairsLeaveGasForOthers` shows it.
