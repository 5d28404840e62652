# A restored peer vouched for other segments of the same numbers

A model that had mended [its bare word](restored-peer-ends-a-doubt.md) raised this, and another showed it on real processes. A ledger went back with its bucket, rotated twice while in doubt, and restarted. The one peer that had executed its lost call came back from a restore. The ledger took it for heard, and gave that call's index to another.

**Cause.** Such a peer has no attestation, so its cursor is all that tells. Only the cursor's number was compared, and each rotation had made a segment. With no restart, any block that the ledger had since left with that peer was taken to explain a higher number. A tester, also a model, then showed that too, with a peer that was the ledger's keeper.

**Fix.** A node now gives its cursor's link too, which is a hash of every segment so far. The one that asks looks for that cursor in its present state, which keeps the links from the last acked segment on. A peer whose cursor is not there stays unheard, and the log names it.

| Option | Why not |
|---|---|
| Store each route's head when the doubt begins | A node on a new machine has no such note, and a peer that has taken a new segment would object for ever. |
| Make no segment for an unheard peer | A rotation could not reach it, and it would change what blocks do. |
| Wait for the peer's ack, which has the link | A segment that only acks is never acked. |

**Cost.** An answer has 34 more bytes, and a fenced node reads its state once for each. A ledger whose peer has taken segments of an abandoned history needs `ferry proceed` after every cold start, where it used to need that only until its head had passed them.

**Left.** A node of 0.7.0 gives no link, so its number is compared with the present head. It gives the same answer for a lost segment as for the new one, and to doubt both would keep a sound peer unheard.

**Tests.** `TestARestoredPeerStaysUnheardThoughTheLedgerHasMadeAsManySegments`, `TestABlockSinceTheStartDoesNotExplainALostSegment` and `TestAPeersCursorPassesOnlyIfTheStateHasMadeItB1`. `TestAPeerThatGivesNoLinkVouchesForNoOtherSegmentB1` shows what is left.
