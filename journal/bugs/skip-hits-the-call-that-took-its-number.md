# A skip hit the call that had taken its number

An independent tester, a model, found it on a simulated ledger with 8 s of finality and two gateways. The command that `doctor` printed dropped a sound timer, or waived a sound deal's `Rollback`.

**Cause.** An order named a handler, a pair and a number. The node restarted to obey it, and lost the block that had given the number. The gateways sent their calls again in another order.

**Fix.** An order or a suspicion fits only the call that was seen to hang.

- Under rules 6, the name of a `Timer`, `Callback` or `Rollback` has a mark, which hashes the call's time and content. That holds after a kill too, and in a CometBFT block that both saves and ends a deal. Other handlers go by a key, or by an index that is final at the source.
- Under any rules, a simulated ledger's node restarts itself only once its earlier blocks are final. With marks alone, each quick skip would give the call a new name, and none would take effect.

The mark has the time because many timers have the same payload, and the payload because many are due together.

**Cost.** A hang stops a simulated ledger for its finality, if that is over 10 s. Each outcome and timer takes a hash. After a crash the admin may need a second order. Under rules 5, a kill between `doctor` and the skip can still move the number.

**Tests.** `TestR23AnOrderSparesAnotherCallThatGetsItsNumber`, `TestR23ANodeLosesNoBlockToBeRidOfARun`, and the golden story "order with no mark".
