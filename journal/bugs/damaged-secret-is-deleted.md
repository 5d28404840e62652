# One bad bit deleted a decryption secret

A reviewer, a model, found it by reading. A file that did not hold its secret was taken for a torn one and deleted at the start.

It is now renamed, so that it can be mended and a sibling's copy can take its name. It is deleted with its key, since what is left would
still open recorded traffic. `TestR19ADamagedSecretIsKeptAsideUntilItsKeyIsReplaced` shows it.
