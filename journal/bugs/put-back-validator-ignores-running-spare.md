# Validators that were put back signed a second history beside a running spare

An independent tester, a model, found it with real processes. The validators went back to a snapshot while a spare ran on, 40 blocks ahead. They
answered within 5 ms of their start, and gave an index twice.

Once every validator had reported, a node waited for nobody else. Its search did ask the spare, but only for handovers, and never for its own blocks,
as `restore` did.

Start and `restore` now share one list of sources in [the search](../later-blocks.md), which asks each sibling for both. It costs two connections to each
sibling at a start. `TestAStartingNodeAsksItsSiblingsForTheirOwnBlocks` shows it.
