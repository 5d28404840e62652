# A newcomer shifted a founder's phase

An independent tester, a model, added a CometBFT member by files, whose name sorted before a founder's. Each node of that founder that restarted then cut blocks at another moment of the interval than the rest. No block was lost.

A ledger's phase goes by how many joined before it. Since [the fix to fingerprints](newcomer-by-files-has-other-fingerprints.md), such a newcomer's record does not say when it joined, so a node that knew it only from the record took it for a founder.

Only the ledgers in the node's own file now count. Every earlier one is there, since the genesis is made from it. It costs nothing.

`TestANewcomersRecordLeavesAFoundersPhaseAsItWas` failed without the fix.

## In a fetched file

Open. A second tester, a model, gave two machines their file with `member fetch` after such a newcomer had joined. That file lists it as a founder, since its record says no more, and those nodes cut at another moment. No block was lost.
The fetch would have to learn from elsewhere when the newcomer joined. I changed no code. `TestAFetchedFileLeavesAFoundersPhaseAsItWas` shows it, as an expected failure.
