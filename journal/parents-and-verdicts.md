# Parents, and the destination's proofs

A call that a handler made had only a key such as `~120.3`, so a reconciliation could not follow it back. A destination
could show what it had decided only by asking the source for a proof. Either fix had to leave an app's call no larger:
a node with no archive already keeps 221 bytes of one, against a target of 200.

Only the chosen designs were built. The others were ruled out by reasoning.

## The parent

| Option | Why not |
|---|---|
| Spell it in the key | Three names and an index can pass a key's 128 bytes, and every proof shows its key. |
| Put it in the outcome, as it is | A proof given to the child's destination would name the ledger and service upstream. |
| Put it in the outcome, and a salted hash of it in the leaf | Chosen. |

It takes one bit of the open call's record, and one of the outcome's flags. Only a block that settles a handler's call
encodes its outcomes a second time.

## The verdict

| Option | Why not |
|---|---|
| Prove the segment that carried the receipt | It shows every other message in it, and is deleted once it is acked. |
| A tree of verdicts, each with the call's digest and result | The digest alone is 32 bytes a call that do not compress. |
| A tree of the verdict records that blocks already keep | Chosen. It adds a statement and a seed to a block, and no bytes to a call. |

The price is that a contract's verdict proves neither payload nor result. The destination has no index from a call to its
block either, so the request gives the height, which a listing has.

In a CPU profile of `BenchmarkCall/1-pairs`, with a million calls on a busy machine, the tree took 0.4 of 11.5 µs a call.
Allocations stayed at 4. Five alternating runs of each build ranged from 8.9 to 12.0 µs, and could not tell them apart.

## The time

Every attestation already signed a time, and nothing printed it. So the format is unchanged, and old proofs gain it too.
