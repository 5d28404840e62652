# A deal of two legs leaves its source in doubt while one leg is silent

An independent tester, a model, found it. One leg's ledger died after it had locked. The other committed, and the source had no outcome 45 s later.

The source ends once two legs have ended alike, since one may lie. No code changed, because both proposed cures split deals. With one witness, a lying leg tells the source that it committed, and tells the honest leg *never*.
It can do the same if its ending must carry the other leg's attested lock. `spec/two_legs.pml` finds both splits, and none under the present rule.

The deal touches a ledger that is out of reach, so it may wait. It ends when that ledger is back, or with a settlement.

## A second attempt

The split with a forwarded lock comes from a leg's right to abort on the other's bare *never*. So I took that away: a *never* must come with the source's attested cancel. The source then ends on one ending that comes with the other leg's lock, and passes that leg's own lock on.
`experiments/two-legs/forwarded.pml` has those rules.

| What a party does with a word that is passed on | A lying source | A lying leg |
|---|---|---|
| It checks the speaker's attestation | no split, no wait | no split, no wait |
| It believes it | no split, no wait | a split |
| It ignores it | a leg waits | the source waits |

So a fix exists, but only with three kinds of forwarded proof. Without any, a source cannot tell an honest leg beside a silent one from a liar beside a slow one. To end there safely, a locked leg would have to abort on the source's word alone, and the same wait would fall on a leg.

It was not built. A word travels inside a sealed segment, which a third ledger may not read, so each would need a statement of its own in its block, and its attestation in the state. The third ledger would have to check that under a root that it may no longer have.
All three members would need the new rules, and settlements new cases. `TestD6ASilentLegOfTwoLeavesNoSourceInDoubt` shows the bug, as an expected failure.
