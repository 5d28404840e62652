# One account of each document

**Problem.** Testers found a dozen faults in what the ledger does with documents, and most had one root. Rules 7 know a document as held or absent. A peer's word alone made a want, took quota and put the copy in use,
while periods, verdicts, attaching and retirement did not look at wants at all. `broker/documents.go` now has the table of stages, each with its charge and its end.

## The choices

**What a peer's word is worth.** Nothing, until it has shown the manifest. That first cost honest senders: an app that erases on each verdict could beat the next call with the same document, which rules 7 had refused.
So a peer that sent the copy in the first place counts as having shown it. It is also the only peer that is not charged again, or the quota would tell others what the service holds.

**A result that names a held document** must keep it from its period, and a liar must not be able to do so for ever. Beginning the period again would have given a liar ten more years for each result. A grace of one period loses an honest
document whose callee is away for longer. The result gets a pin of seven days, and a copy that is overdue takes no new pin.

**Where a burst waits.** A grant from the destination would have needed a new message and a feature, and would not protect a peer under rules 7. The bound of 4,096 is a constant that every source knows, so the source counts.
The destination also lets calls wait, for sources under rules 7 and for handlers. Listing every waiting call in the pair's record would have cost the square of a pair's window. Only the first is listed, and the next is found by reading on.

**Which result comes next.** A plain queue lets one document that is larger than the quota shut out all others. Queues by size class still do so within a factor of two. Turning the queue over rewrites it at each erasure.
So a cursor goes through the line, 1,024 places a block, and remembers the smallest size that it passed over. The line then costs nothing until there is that much room.

**A result's want is never given up by time.** A caller that is over its quota for eight days would lose a document that the callee still has. Only its pins lapse. It ends by arriving, by an erasure, or by a settlement.

**An outcome still does not wait.** Holding one whose result names the service's own document would have kept apps, too, from mistaking that copy for the callee's. But a callee whose gateway is down would then hold the pair,
and the copy can come from elsewhere after the outcome. So only the `Callback`'s attaching waits, and the rest is a known issue.

**Rests.** Looking at more stale rests at once only moves the rate at which a service falls behind, and the queue grew with every use even with no period. One linked line serves rests, waiting wants and pins.

## Rules 7

Their records are read as they are, and new fields come at the end. Their calls' wants, loans and rests run out under the old terms. Their results' wants are lined up in the blocks after the upgrade.

## The test

`Block.Audit` recounts every count of the account from its records. Random histories run it after each block, with quotas that change, erasures, lost transfers, leaps and weeks that pass, and half of them upgrade midway.
They also check that no verdict names a document that its service lacks, that no period ends early, and that nothing is left at the end. Eight seeds run in CI, and 300 passed once.
A run of 25 such histories under rules 7 gave the same writes, events and statements on 0.7.0 as on this code.
