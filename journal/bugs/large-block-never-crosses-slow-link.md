# A node never caught up past a block that took over 40 s to cross

An independent tester, a model, emptied a validator's disk behind a link of 4 Mbit/s. One old block had 23 MB. Each request for it ended
at 40 s and began again, and the node was still empty after 97 MB.

A request now [ends on silence](../slow-links.md). That alone would let a faulty peer trickle 512 MiB for a day and a half. So on a ledger
that tolerates one, a peer has a turn of 40 s, which doubles whenever it runs out. The cost is there: a slow block crosses after turns that
took up to twice as long as itself. The tester's case, of two validators, is level in 51 s.

`TestABlockThatTakesLongToCrossIsTaken` and `TestAPeerThatDawdlesLosesItsTurn` show it.
