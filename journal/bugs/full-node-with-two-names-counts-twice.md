# A full node with two names counted twice for a trust root

[An earlier fix](shared-full-node-supplies-a-root.md) left this open, and a model that listed the known bugs raised it again. With an expired root, `ferry cosmos root` took one node under two addresses for two witnesses.

It now counts the IDs that the nodes give, for each root. The number needed still comes from the addresses, so a liar cannot lower it by taking another's ID.

A node that lies about its own ID, or that all adapters name, still decides alone. Nothing can prove a root once the last one has expired, so the command says that, and gives a hash to compare.

`TestOnlyARootThatFollowsIsPrinted` shows it.
