# One list of witnesses

## The problem

Testers, all models, lost confirmed calls in over a dozen ways around one question: has the ledger gone past this data? A start, `restore` and `settlement sign` each had its own answer, and each took some silence for "no".
A start did not read the archive's copies, `restore` gave them 10 s, and `sign` asked nobody.

## The design

`witnesses` in `internal/ops/process` lists everyone who may hold a later block. Each says no, says yes with or without a proof, or is unknown. The three callers differ only in whose "no" they need.

| Question | Chosen | Turned down |
|---|---|---|
| How does a node know that its ledger is new? | A ticket in the memory of the machine that made it. | The clock, which cannot tell a new ledger from a young one that lost its disks. A file beside the keys, which every backup and container image of them would have. |
| Whom does a remembered start wait for? | Any one member. If none answers, no pair could move anyway. | Nobody, which lost calls beside a paused peer. Everybody, which would let one dead member halt each restart of a simulated ledger. |
| May a fixed quorum of keepers answer for all members? | No. | It is safe only if calls wait for the keepers, and then two dead members halt a third. |
| Does a member's bare objection stop a remembered start? | No, though it does not count as that one answer. | One lying member could then halt another's restarts. |
| Which late proofs are compared with the node's own blocks? | Those of heights after the one at which it began to answer, and any that is older than its own block. | All of them. The proof of a short false history would then stop the true data that was put back. |
| Who judges a gateway's last block? | The nodes, to which it shows the attestation. | The gateway, which knows of no vouch, and would refuse a recovered ledger for ever. Nodes that ask and wait, since gateways start after them. |
| What does a settlement do with a call that no copy decides? | It needs the admin's word, unless an archive with off-site blocks is known to be whole. | Trusting a backup that no witness contradicts. Keepers lag by 2 s, and a peer may have been cut off. |
| How does a part of a settlement say that more deals follow? | By being full. | A new field, which rules 5 would have had to refuse in the very words of the last release. |

## What went wrong

- The check that no node of the gone ledger answers took a refused connection for an answer, since the transport marks both as remote.
- The first comparison of a late proof went by commitments alone, and passed a false history in half its runs. A simulated ledger's empty blocks all have the same.
- A node that could not read its own block refused the gateway that showed it, so one damaged block kept that gateway from starting. Such a block is now passed over, unless it has already been found to differ.
- Engines that tests run with no list of witnesses waited for an operator for ever. No list now means that none is needed.
- Many of the testers' scripts restart a ledger while its only peer is down, and now need `ferry proceed`. Operators of a network of two will meet the same.

## Not built

A bucket with off-site blocks that shows the data's last block could vouch as a machine's memory does. A cold start would then need only one member.
