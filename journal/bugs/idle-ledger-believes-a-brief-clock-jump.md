# An idle simulated ledger believed a brief jump of its clock

An independent tester, a model, set the clock eight hours ahead for a few seconds, and made one call. That call and later ones were dated eight hours too late.

**Cause.** A jump's 20 s were counted from the last reading before it, and an idle simulated ledger took no readings. A node of either engine that had been paused had the same fault.

**Fix.** They now count from the first reading that shows the jump. The simulated engine reads its clock at each beat while it rests, so that a lasting jump is believed before the next call. **Cost:** a true correction is believed up to one reading later.

**Test.** `TestAJumpIsBelievedOnlyOnceItHasLasted`, which used to demand the wrong answer for an idle ledger.
