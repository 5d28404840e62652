# The trade example cleared a shipment twice

When the port could not tell the carrier, it marked a cleared shipment as held. The only way on was to declare it again, and customs
gave a second permit. Ferry ran each call once: the fault was in the contracts, which the manual gave as the pattern.

In version 2 the port keeps the permit, and customs answers a repeat with the same one. Both are in the `ferry` binary, so version 1 stays
for ledgers that run it.

The new tests first failed with the fix in place. `contracttest` ran a contract's first version, so any test of a contract with a
`Previous` tested the old code. It now runs the newest.
