# A Sender let calls overtake a deal's later legs

Two independent testers, both models, sent deals and calls in turn through one `Sender`. On the pair of the deals' second leg, about half of 400 overtook the one before. After a refused deal, that pair's next call was saved. The script `sender-reorders-a-deals-other-legs` shows it too.

A deal joined only its first leg's chain, and a ledger checks `after` only there.

The client now [keeps a deal's place on every leg's pair](../deals-legs.md), and a failure on any of them fails what follows. The cost is a wait for finality wherever a deal and a call, or deals with different first pairs, follow each other on a later leg's pair.

`TestASenderKeepsItsOrderOnEveryLegsPairR7` in `client` fails without the fix.
