# `restore` refused data whose gap other nodes could fill

An independent tester, a model, listed this from the journal: data that lacked old blocks was refused while the archive did not answer, though nodes on other machines had them.

**Cause.** A restore read only this machine's data and the archive.

**Fix.** It also asks the nodes that run, and proves each block by the catalog.

**Test.** `TestRestoreTakesOldBlocksFromANodeThatRunsElsewhere`.
