# A settlement passed over a bucket that `admin archive` had given

An independent tester, a model, gave a ledger its first bucket by that command, lost the ledger, and signed a settlement from a backup. The command never mentioned the bucket, and a call that the bucket had as executed was refunded.

**Cause.** The nodes now go by their notes, and `settlement sign` still looked at the network file alone.

**Fix.** It looks at the notes in the kits on its machine too. With no kit there, it says to unpack one before it offers `--no-archive`.

**Limit.** A machine that has a backup, and no kit from after the move, knows of no bucket. It still asks for `--roll-back-rest`.

**Test.** `TestEachSurvivorSettlesOnTheArchivesWordOnceNoNodeRuns`.
