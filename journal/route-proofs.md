# One proof for a route, or one for each call

## The problem

At the peak each call is two messages, each checked by a relay and by a ledger: 200,000 checks a second. The budget is
100 µs of CPU and 60 proof bytes a call. IBC, measured before Ferry was written, spent 1,860 proof bytes a packet.

## Options

`go test ./experiments/per-call-proofs -bench . -cpu 1 -count 3` proves a block of 300-byte messages and checks each
route twice, under 3 signatures of 4. Each cell is the range of three runs, for one message. "Extra" is all that
is sent beyond the payload.

| Routes × messages in the block | Seal: CPU | Seal: extra | Path for each call: CPU | Path: extra |
|---|---|---|---|---|
| 59 × 28 (the peak's usual block) | 15.8–16.0 µs | 35 B | 17.7–21.5 µs | 415 B |
| 59 × 280 | 2.7–2.8 µs | 18 B | 8.3–8.7 µs | 540 B |
| 1 × 1,500 (one hot pair) | 1.9–2.2 µs | 16 B | 7.1–7.2 µs | 401 B |

A third option, the quorum signing each message, cost 178 µs a check in an early measurement and was not built again.

## The choice

Seals on a hash chain. The bytes settle it: two messages with paths are 830 bytes a call against a budget of 60.
The chain also makes the cursor a single number, so a duplicate costs one comparison and relays need no coordination.

## What I guessed wrong

I expected seals to win on CPU by a wide margin. At the peak's shape they win by a quarter at most, because both
designs spend nearly everything on the header's signatures: about 200 µs a route, however few messages it has. That
moved the work from the proof format to checking each header in fewer places (see [ranking](ranking.md)).

## Details that mattered

- A path carries the side of each sibling, not an index and a tree size. With those, several sizes verify alike, which
  is a proof field that no hash covers.
- An attestation has exactly a quorum of signatures. Extra ones would be bytes that a relay may change or drop.
- The block's tree also has one leaf for its outcomes. For two more hashes a call, one outcome can be proven offline
  without any Merkle tree over the state.
