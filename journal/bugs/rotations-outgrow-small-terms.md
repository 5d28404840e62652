# With many validators and small terms, the seventh rotation shut a route

An independent tester, a model, rotated 256 validators under the least `delivery_bytes`. An announcement carries the last eight rotations and
is held to that term, so the peer refused every later key.

A mempool now cuts the rotations that its ledger has taken off an announcement that is too large. That changes no block's result, and works
with any relay. A peer that is itself over three such rotations behind takes them from the route first.
`TestR19RotationsThatTheLedgerHasDoNotCountAgainstTheTerms` shows it.
