# A node that was made from another ledger's file never joined

An independent tester, a model, ran `member fetch` with a peer's node after a rotation.

Such a file has the ledger's validators of that day, and so another genesis.

`fetch` cannot know whose machine it is on, so `member key --node` now refuses that file.

`TestNoNodeIsMadeFromAnotherLedgersFile` in `internal/ops/cli` fails without the fix.
