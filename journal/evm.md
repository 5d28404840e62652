# What stands in an EVM ledger's way

Nothing here has been built or measured on an EVM. The interface itself fits: an adapter beside an EVM node would serve
it, with `Offer`'s job done by the chain's own mempool. These do not fit as they are.

| Obstacle | Why | A way out |
|---|---|---|
| The broker is Go. | The host reads a `broker.View`, and a public chain runs only contracts. | Embed the broker as a precompile on a consortium chain. Otherwise port it against the test vectors, and put an interface between host and view. |
| Work at the end of a block. | A contract runs only when called, so inboxes, deadlines and sealing have no trigger. | A system call, or a keeper's transaction in each block where work is due. |
| Headers do not carry the commitment. | They carry state and receipt roots. | The commitment goes in a storage slot or log, and the attestation gains a Merkle-Patricia proof. It must stay under 60 KiB. |
| Trust roots change only on the route. | That suits QBFT-style validators that a contract controls. Ethereum's sync committee changes about daily with no say of the broker's, and its light clients must not trust old keys for ever. | A contract that seals each change ahead of time, and roots that expire, as in R22. |
| Finality. | R11 needs blocks that can never be undone. | Use finalized blocks only, and accept their delay three times in each call. |
| Ed25519. | Batches and `quorum` attestations use it, and the EVM has no precompile for it. | A secp256k1 or BLS kind of trust root for peers, and a batch tag whose signer is an address. |
| Deliveries are unsigned and free. | An EVM transaction has a sender, a nonce and a fee, and duplicates would be paid for. | The adapter wraps admitted deliveries, with one account for each route, so that routes share no nonce. |
| Cost of the formats. | SHA-256 for each message, varints and JSON admin changes are dear in gas, and R7 keeps a record for each own key for ever. | Low terms. A cheaper encoding would be a new delivery tag on that ledger's routes. |
| Least sizes. | Terms allow no delivery limit under 128 KiB, which is about the most that common nodes pass on in one transaction. | Make the allowance for a proof, now a fixed 64 KiB, one of the terms. |
| Steps are not gas. | A handler's cost is unbounded here, and whoever sends a transaction chooses its gas. | A gas limit for each service, with too little gas reverting the transaction and never deciding a call. |
| Readers are private. | Deliveries are encrypted between ledgers, but a public chain's blocks and state are public. | Apps encrypt their payloads. |
