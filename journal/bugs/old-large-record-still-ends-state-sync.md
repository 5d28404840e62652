# A large record from before rules 4 still ended state sync

[An earlier fix](large-record-ends-state-sync.md) split only new records, and a model that listed the known bugs raised the rest. A chain that had a leaf of over 64 MB could never be state-synced.

`Keeper.Lift` now splits such leaves. It runs in the chain's own upgrade, where every validator has the same program and a slow block is expected.

**Cost:** `Lift` reads every record once.

`TestALiftSplitsARecordThatStateSyncWouldRefuse` shows it. No state sync was run.
