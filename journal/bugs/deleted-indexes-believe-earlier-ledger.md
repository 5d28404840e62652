# Nodes with no index served another ledger's history

It was a known limit, which an independent tester, a model, reproduced with an earlier ledger and with a drill that had the same keys and archive. Listings left out nearly every call.

Attestations cannot tell such histories apart, and a lone node checked nothing. Digests now outlive the index, and without them a span must
[lead to the node's own blocks](../pins.md), which has the cost. `TestANodeWithNoPinsBelievesNoOtherHistory` shows it.
