# A newcomer shifted a founder's phase

An independent tester, a model, added a CometBFT member by files, whose name sorted before a founder's. Each node of that founder that restarted then cut blocks at another moment of the interval than the rest. No block was lost.

A ledger's phase goes by how many joined before it. Since [the fix to fingerprints](bug-newcomer-by-files-has-other-fingerprints.md), such a newcomer's record does not say when it joined, so a node that knew it only from the record took it for a founder.

Only the ledgers in the node's own file now count. Every earlier one is there, since the genesis is made from it. It costs nothing.

`TestANewcomersRecordLeavesAFoundersPhaseAsItWas` failed without the fix.
