# An adapter took the price of a byte on its full node's word, and only once

**Found by** an independent tester, a model.

**How it showed.** A node that overstated `tx_size_cost_per_byte` made its adapter spend most of its coins on eight calls. When a chain really raised
it, large calls ran out of gas until the adapters were restarted (`dearer-bytes-stall-the-chains-routes`).

**Cause.** The price came from an unproven query when the account was opened.

**Fix.** The adapter proves the price under its last header, and signs for that header's chain ID. That costs one proof in each block in which it
sends. A cap on fees was not added, since nothing unproven goes into a fee now.

**Test.** `TestAFullNodeCannotRaiseItsAdaptersFees`.
