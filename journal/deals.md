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

## What it costs

These ran on one machine of 32 cores that other programs kept busy, so only the figures that blocks decide are firm.

| | Target | Result |
|---|---|---|
| `deals`, cut to 16 s: the mean time of a deal of four legs, and of a call beside it | Twice at most | 1,946 and 822 ms, 1,900 and 805 ms, 1,973 and 846 ms. That is **2.3 to 2.4 times, a miss**. |
| `million-pending`, cut to 16 s: the mean time of a call with none pending, and with a million, in turn | The same | 792 and 795 ms, 805 and 771 ms, 822 and 798 ms. The worst p99 was 1,465 and 1,415 ms. |
| The CPU of a call in those runs | | 134 and 166 µs, 133 and 186 µs, 170 and 218 µs. |
| The same after a minute, in one run of each, side by side | | 148 and 141 µs. The million took 0.8 GiB more memory, over twelve nodes. |
| Instructions of `BenchmarkCall` on 256 pairs, counted by Cachegrind | 2% more at most | 133,646 on 31ec329, 134,867 under rules 5 before deals, and 135,341 after. |
| `BenchmarkDeal`, once: the brokers' work for four legs, on all five ledgers | | 0.22 ms, which is about twenty calls'. |

Six blocks are twice three, but a call's first wait is only half an interval, and each of a deal's rounds waits for its slowest ledger. Where finality is quick, a call's two hops fit one interval and a deal's five take three.
The source could end a block sooner, on the locks. A lying leg could then have the others abort behind its back, so that was not done.

The first guess at the CPU beside a million was slower look-ups. It is gone within a minute, and the nodes write half as much again meanwhile, so it is more likely the checkpoints of the burst that made them.

Cachegrind hashes in software, which is three quarters of its count. Without hashes and signatures, all of rules 5 added about 6% to the broker's instructions, and deals about 1.5%. No build has rules 5 without long calls, so their own share is not known.

## How it was tried

| Trial | Deals | Split or stranded |
|---|---|---|
| `deals-storm`, once: a lying validator told 16,575 lies, one ledger was cut off for ten minutes, and others crashed, rotated and changed their clocks | 1,080,087, of which 886,418 committed, 173,087 expired and 20,582 were refused as asked | None |
| 20,000 seeds of the simulation, a quarter of them with a ledger that invents words or runs on a backup | 534,641 | None |
| 2,000 seeds of real brokers against a source or a leg that says anything | 100,000 | None |
| Two Cosmos chains, a CometBFT ledger and a simulated one, through a cut of ten seconds | 1,413 | None |

No whole ledger lied on real processes, and no worker served a leg under load. The first two trials ran before endings had half of a block.

## What went wrong

- A member could retire with a leg still open, since the source had its outcome. Retiring now waits for a member's own legs, and for its last words to be acked.
- A Cosmos module's `Caller.Send` dropped `Long` without a word. That showed when it was taught legs.
- `Commit` shared the timers' quarter of a block, while `Prepare` could have the rest. So a full ledger's open legs grew without end. Two endings now take one turn.
- Three of thirteen mutants of the broker passed its first tests. One took *commit* from any leg, which the random liar almost never said.
