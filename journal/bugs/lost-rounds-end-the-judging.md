# Rounds that were lost for other reasons let slow handlers through

The long tier found it on a very busy machine. `TestASlowSendHandlerIsSpreadOverBlocks` had sixty slow runs in one block, and no node logged an overrun. It repeated in 2 of about 120 runs.

Validators stopped judging trials once the round's number reached the number of validators, so that a height always ends. But rounds are also lost to absent proposers, as when nodes have just started.
With the rounds logged, the failing run's slow block came in round 4 of a ledger of four, and was the height's first slow one. No answer was wrong, but that block had no limit on its time.

The first guess was a disk that held up every node's driver. The round's number ruled that out.

A validator now counts those turns from the first round in which it judged a trial. Counting its overruns instead would not end a height whose trials fail for unsound transactions.
The cost is that validators may begin to count in different rounds, so a height with slow handlers may take more rounds than before.

The script `trial.txt` in `internal/engine/comet/decide` fails without the fix.
