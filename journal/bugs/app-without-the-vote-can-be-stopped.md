# A Cosmos app that left out the module's vote could be stopped by one proposer

This was a warning in the manual. If an app did not call `WrapProcessProposal`, the ledger's admin and one proposer could plan an upgrade that
the other validators lacked, and they all stopped at its block.

A decided block [cannot ask what its build has](../builds-that-differ.md), so only the vote can judge an upgrade. It can ask how the app is wired,
which is the same on every validator. A keeper whose vote was never made now refuses every upgrade, in the mempool and in blocks, and names
the missing line. Refusing to start was rejected, since it would halt a chain that has run soundly without ever upgrading its ledger.

`TestAnAppThatDoesNotVoteTakesNoUpgrade` shows it. Without the fix a decided block took an upgrade to rules 99.
