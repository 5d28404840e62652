# An app could rewrite an outcome

An independent tester, a model, set `outcome` on an open row, which refunded an executed payment, and again on an ended one, which debited it twice.
The guard on updates left out the connector's columns.

Those columns now need the connector's rights and a permit that it gives for one row. An outcome that differs from what its row already says becomes a
stray.
`TestOnlyTheConnectorSaysWhatBecameOfACall` shows it.
