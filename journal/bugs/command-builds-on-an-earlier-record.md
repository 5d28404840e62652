# A command built on an earlier record than its ledger had

CI found it: `TestReplacingMachinesThroughFaults` failed with `record 3 of m00 is no later than its record 4`, after passing in every run before.

**Cause.** A command that publishes asks its ledger's nodes for the latest record, and goes on with this machine's copy if they do not answer, since the command may be the one that says where they have moved.
The test had killed `node add --replace` after its last record was final and before the machine had a copy. That record restarts the nodes, so the repeated command found none, and then waited for them only to offer them the record before.

The ledger refuses an earlier record under the same key, so that was a needless failure. Under another key it takes any. So `member publish --new-key` in that state put back relays that had been removed, which is a former key getting back in.

**Fix.** Entering a record reads the registry anyway. If that has a record which this machine lacks, the machine keeps it and the whole command starts again, as every command may. Redoing only the edit was the first idea, but commands also decide from the old list of nodes before they edit.

**Cost.** One more block, in that case alone.

`TestACommandBuildsOnTheRecordThatItsLedgerHas` failed in all three of its cases without the fix.
