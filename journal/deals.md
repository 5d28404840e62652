# One call to several ledgers

A trial by a model wrote a commit over four ledgers by hand. It met nine traps, and after a ten-minute cut the seller was paid and the container stayed locked. So Ferry now does this itself, with no trusted party.
[The model](../spec/deal.pml) came before the code. Only the chosen design was built.

Three things were asked of it. No one liar may split the honest legs. Once one honest leg has ended, the others must be able to end without the liar. And a leg that is out of reach before it prepares must not lock the others past the deadline.

## The protocol

| Option | Blocks | Why not |
|---|---|---|
| Two-phase commit | 5 | A lying source tells one leg to commit and another to abort. |
| The same, and a leg also needs every other leg's vote | 5 | A source that tells only one leg strands the rest. A leg may abort only on another's refusal, so one that is out of reach locks all. |
| A round of locks, and a leg that ends forwards the attestations that it ended on | 6 | A third ledger must check them under roots that it no longer has, or never had. A liar can rotate to another set for each peer, or more often than any bound. Each word would also need its own statement in the block, and its attestation in the state. |
| The same, with a hash's preimage as each word | 6 | It is small and outlives rotations. But a public chain's state has no secrets, and one lying validator of an honest ledger knows them all. |
| Every ledger echoes, as in Bracha's broadcast | 5 | It needs four parties, and three of them to abort. So two legs could not deal, and two that were out of reach would lock a third. |
| **A round of locks, and legs that ask each other** | 6 | Chosen. |

The chosen design forwards no proof, because hearsay is enough when only one ledger lies. If the source lies, every leg is honest, so a leg may wait to hear from all of them. If a leg lies, the source has said the same to all.

- A locked leg commits on any other leg's *sure*. If that is a lie, the source is honest and said *commit*, and this leg's not doubting keeps all others from aborting.
- A locked leg aborts only when all others doubt. They do so only on a *never* that they heard themselves, so if one aborts, all have what they need.
- A leg that doubts may still commit on a *sure*, but not from the ledger that said *never*. One of those two lies, so the source is honest, and then only the liar can have said *never*.

The first guess was that this could not work. Each level of echo seemed to need one more, since a leg cannot tell a lying source from a lying leg. What that missed is that the leg need not tell: it can wait for all the others, who are honest in just the case that matters.

The lock is the extra round. Without it, a leg that aborts on the source's word could differ from one that commits on the votes.

## What it cannot do

With two legs there are three parties, and one of three cannot be outvoted without proofs that can be forwarded. The legs are safe, since a liar leaves at most one other leg or an honest pair. But a source that hears *committed* from one leg and nothing from the other
cannot end. A lying destination can already hold an ordinary call for ever, so that was accepted.

A source that goes out of reach after all have prepared locks the legs until it returns. They could all agree to give up, but a liar could then say *doubt* to one leg and *sure* to another, and the second could not prove that to the first.

The source ends on two legs' endings and not on all, or a silent liar would hold its escrow. So an outcome may come before the last leg has run `Commit`.

## Forgetting

A ledger must answer for a deal that it has forgotten, or never had. Tombstones would need a bound and an expiry, and a clock may fall. So the manifest has each leg's index, and a pair's counter says that the leg's turn has passed.
For a leg that was never sent, the answer waits for the deadline, and one time for each asker keeps that promise if the clock falls. A liar that raises it bars only deals in which it has a leg.

## In the code

A leg is a deferred call, and the deal is its first leg's pending call. So windows, keys, waits, streams, cancels, proofs and retries needed little. The abort is an ordinary cancel, which already follows its call through a waitlist.

The API has `legs` beside an empty `to`, and not further legs beside the first. A gateway of the fourth release ignores fields that it does not know, and would have sent the first leg alone.

`Propose` is apart from `Send`, and `Prepare` from `Execute`. Otherwise a contract that locks escrow in `Send` would have had seven legs pass it by.

A leg whose peers are strangers prepares at once, and votes when they have answered its greeting. Holding the pair for that would let one unreachable ledger stall another's calls.

## What went wrong

- A member could retire with a leg still open, since the source had its outcome. Retiring now waits for a member's own legs, and for its last words to be acked.
- A Cosmos module's `Caller.Send` dropped `Long` without a word. That showed when it was taught legs.
