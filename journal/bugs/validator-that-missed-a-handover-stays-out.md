# A validator that missed a handover stayed out

Open. An independent tester, a model, gave one validator's seat to a spare while another was down, and switched the former holder off. A third died, and the one that had been down came back. Three of four ran,
and no block was made until the former holder was started. The third release went on.

Of the validators that the node knows, one answers. The new holder looks like a spare, and [a validator and a spare](three-of-ten-vouch-for-a-false-span.md) may lie together.

The rotation's own attestation does not help. Those two, with retired keys, could show one just like it, so taking it would bring back a false state. It would take a witness outside the ledger, such as a peer's trust root, which catching up has no way to ask.
I changed no code, so this costs nothing.

`TestAValidatorThatMissedAHandoverCatchesUpWithoutTheFormerHolder` shows it, as an expected failure.
