# A lying spare took a validator's seat, and with one lying validator halted the ledger

An independent tester, a model, found it with real processes. Both reported a great height, and the spare named an honest validator's key. Every
honest node took itself to be behind, and signed and answered nothing.

A peer was seated on its word, although its report had proofs. Only rotations checked them.

From rules 3 a report's keys are now those that it proves, for every purpose. Each link checks them on its own goroutine, when they change. The same
two liars could also send a node off to copy, as over a third of five nodes. That count must now exceed the validators and spares that may lie
together.

It costs one signature check for each key of a peer, on each connection. `TestALyingSpareAndALyingValidatorStopNobody` shows both. Under rules 2 a
peer's word is still taken, since the second release gives no proofs.
`TestALyingSpareAndALyingValidatorStopNobodyUnderRules2` shows that, as an expected failure.
