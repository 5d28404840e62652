# One ledger's proof could be made to read as another's

An independent tester, a model, had a ledger's own validators sign a record whose service name held a terminal's escape codes. `verify`
printed it as it was, and the screen showed a payment by another ledger.

Keys and results were quoted, but names were taken to be sound because a broker had made them. A proof now fails unless each name in its
outcome, verdict or parent is one that a broker could record. Quoting would have left JSON readers with a pair such as `bank/x/echo`.

The rest of what `verify` prints was read for the same mistake. The names in evidence must be those of ledgers in the network file, its reason is
quoted, and errors quote what they repeat from a file. `TestAProofWithAnImpossibleNameIsRefused` shows it.
