# An order that was never carried out spoilt the next one

An independent tester, a model, wrote an order with a wrong key, and then the right one. `restore` refused that, and every later one.

**Cause.** The network file gets an order's set at once, and the next order claimed to replace that set.

**Fix.** Until the admin's machine has seen an ordered set in office, a new order replaces either that or the one before. The mistaken set stays in the network file, where `ferry verify` takes it for a retired one.

**Test.** `TestACorrectedOrderTakesThePlaceOfTheFirst`.
