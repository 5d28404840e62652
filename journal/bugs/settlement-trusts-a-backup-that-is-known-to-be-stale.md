# A settlement refunded a call that was newer than its copy

An independent tester, a model, found it. The gone ledger had executed the call after its backup, and the survivor rolled it back.

`settlement sign` rolled back every call for which no copy had a verdict.

It now does so only if an archive with off-site blocks has the segment that the survivor last took, and every member denies a later block. Otherwise it says what it knows, and needs `--roll-back-rest`. The draft lists the survivor's locked deals, which get no default either. A script that signs with `--no-archive` needs the new flag.

`TestASettlementRollsNothingBackOnACopyThatMayBeOld` shows it.
