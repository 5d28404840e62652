# A gateway answered from blocks of which it was no witness

A model that read the code suspected it, and tests showed three ways: the gateway's file could not be written, a read came from a block that its feed had not reached, or the block was from before its start.
A ledger that was then put back would have denied that answer.

**Fix.** A gateway that cannot write exits, so that apps turn to another. A read's answer waits for the feed. A gateway notes the block that it starts from.

**Cost.** A gateway needs room on its disk, and one whose feed lags answers no reads.

**Tests.** `TestAGatewayThatCannotNoteABlockConfirmsNothingInIt`, `TestAWitnessAnswersFromNoBlockThatItsFeedLacks` and `TestAGatewayNotesTheBlockThatItStartsFrom`.
