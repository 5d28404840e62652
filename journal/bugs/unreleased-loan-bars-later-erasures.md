# One loan that was never released made every later result bar erasure for seven days

A model saw it in the code, and a test then showed it.

**Cause.** A copy had a count of loans and one deadline, which each new loan moved.

**Fix.** Each loan has a pin with a deadline of its own.

**Cost.** One more record for each loan.

**Test.** `TestA4ALoanThatIsNeverReleasedDelaysNoLaterErasure`.
