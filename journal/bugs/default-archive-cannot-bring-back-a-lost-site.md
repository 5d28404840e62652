# An archive with the default settings could not bring back a lost site

An independent tester, a model, cut a ledger off from its archive just before its site was lost. A peer had seen later blocks, so no restore was possible.

**Cause.** `--archive` left off-site blocks off.

**Fix.** A new CometBFT ledger with an archive has them, unless it is given `--off-site=false`. Each block then takes one upload longer, and the ledger stops while the archive is out of reach. A network file that exists keeps its meaning.

**Test.** `TestAnArchiveMeansOffSiteBlocksUnlessTheyAreDeclined`.
