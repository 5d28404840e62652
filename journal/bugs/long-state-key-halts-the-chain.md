# One call with a long name halted a Cosmos chain

An independent tester, a model, booked a slot with a name of 132,000 bytes on the tutorial's contract. All four validators stopped at that
block, and crashed on it again at each start. The same tester suspected that an admin's waiver could do it with no contract, and it could.

The SDK's store panics at a key over 131,071 bytes, and the module used the broker's keys as the store's. The broker takes a panic of its
store for a broken ledger, and rightly lets it out of the block.

The module now keeps such a key under its hash, behind a first byte that the broker does not use. Only keys that used to panic are hashed,
so every past block gives the same result, no stored value moves, and a halted chain runs its block under the new build. A bound on keys in
the broker was rejected: it would change results on the other engines, which take these keys. The fix costs one hash for each use of a long key.

`TestAContractsKeyMayBeLongerThanTheStores` and `TestAWaiverWithLongNamesIsRejected` both panicked without it.
`TestOnlyKeysThatTheStoreRefusesAreHashed` pins the boundary. On real processes, two validators of each build kept one chain, and four that
the earlier build had halted went on under this one and settled the call.
