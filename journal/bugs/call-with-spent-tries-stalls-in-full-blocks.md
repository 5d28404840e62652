# A call whose tries are spent stalls while its vote waits for room

The script of [an earlier bug](answered-call-stalls-while-its-vote-waits.md) found it, on a machine with several times more work than cores. Two of 3,034 answered calls were rolled back as stalled.

A gateway took copies out of a crew four times in 22 s, and each time counts as a try of the calls in hand. The calls stalled one limit after the fourth. From then on the ledger had timed them by its plain stall clock,
so the time in which the next copy's join and vote waited for a block counted in full. That cause was read from the gateways' logs and the code, and the ledger's count of tries was not seen.

Late and crowded blocks now count there as they do for a worker that is not heard. So on a ledger whose blocks are all full, a call that crashes every copy stalls eight limits after its fourth try, in place of one.

`TestACallWhoseTriesAreSpentOutlastsCrowdedBlocksW6` in `broker` shows it.

## Another way

The script was wrong in 3 runs of 15 before this fix, each time for two calls. It was right in three runs after it, which at that rate shows little.

One of those three wrong runs had a build that logs each stall, and it showed another way. Two copies of a lone worker, at two gateways, answered every offer, but the ledger had taken no ballot or sign for 5.3 s by the workers' clock.
The calls had no tries, and most blocks of that time were not crowded. So the ledger took the worker for absent. One copy had just restarted, and had voted on both calls 3.1 s before.
That is [another bug](worker-whose-votes-come-late-is-taken-for-absent.md).
