# A signer that hung at its start never ended

An independent tester, a model, found it by holding a lock on SoftHSM's files. The timer that ends a hung signer ran only for requests, and signals were caught before the login but heeded only after it.

Every command now calls the module through `signing.Patiently`, which gives up after the same 30 s, or at a signal. `TestASignalEndsASignerThatHangsInItsLogin` and `TestAModuleThatHangsAtTheStartEndsItsSigner` show it.
