# A network file's validators never expire

A model that listed the known bugs raised it. A reader with no anchor takes its file's last set, however long ago that retired.

**Cause.** Nothing dates that set. Two commands also started from it though they had better word.

**Fix.** `member fetch` wrote a file with the ledger's first validators, and dropped the present ones, which its fingerprint had proved. It now stores those as a dated anchor. So a machine that first starts over 14 days later needs `ferry trust`.
`admin peer raise --send` now asks the set that its own ledger trusts. It had also failed for good once a reseat had replaced the peer's.

**A reader that has only a file** now takes its word for 14 days from the ledger's genesis time, and then needs a fingerprint. That takes an upgrade step, since no fix can leave released files working. Take two ledgers with the same file, a month old. One has never rotated. The other has, and its first keys now run a copy from before that, on the only nodes in reach.
A new reader gets the same bytes from both. If it starts on the first, it starts on the second too. Other members could tell them apart, but whoever cuts off the sound nodes can cut those off, and a ledger may have no peer.

| Option | Judgement |
|---|---|
| A date in new files alone | Release 3cac4e4d was given such a file, and refused it for its unknown field. Its processes share the file during an upgrade. |
| A date in a comment | Nothing renews a file that is mounted read-only, so every relay would stop at its first restart after 14 days. |
| The file's time of modification | A copy renews it. |
| **The genesis time** | Chosen. Every file has it, and the anchor already is the date that can be renewed. Each new machine of an older ledger needs `member fetch`, a recent anchor or a fingerprint. Relays are exempt. |
| An anchor for relays | A relay is trusted with nothing, and one that reaches no sound node carries nothing anyway. |

Of the others, only the first was tried on a program.

**Tests.** `TestAFetchedMachineStartsFromThePresentValidatorsAndDatesThem` and `TestAPeersTermsAreAskedOfTheValidatorsThatTheLedgerTrusts`. `TestRetiredKeysMisleadNoReaderAfterTheTrustingPeriod` and `TestANewMachineOfAnOldLedgerNeedsAFingerprint` cover a file alone.
