# Nothing watched the CometBFT engine's loop

It was a known gap, and no way to cause it is known. A driver that stopped turning would leave its node answering from its last block, ready, and
counted as a signer.

A watchdog now ends the process with every goroutine's stack after 120 s without a turn. It allows for a block that is being run, and for a handler
that is reported stuck, which `admin skip` deals with. A disk that hangs has ended the run long before. It counts its own one-second waits, so a
paused process is not taken for stuck.

It costs one wake-up a second. `TestOnlyADriverThatNeitherTurnsNorWaitsForHandlersIsStuck` tests the judgement. `TestADriverThatHangsEndsItsProcessWithEveryStack` hangs a real one, with a shorter limit.
