# An emptied archive goes unnoticed

A model saw it once, and a developer, also a model, repeated it on running programs. The ledger's folders in an archive were emptied while its nodes ran. Eight minutes later `doctor` still found nothing, and a read of the archive failed with `block 1 is not in the archive`, both after one more call and with a call every 15 s. Both archives were readable after about ten minutes. A ledger with no recent call, which makes no block then, was not tried. With the nodes restarted one at a time, it was readable within 15 s.

A validator goes by its last look at the archive for `surveyEvery`, ten minutes, and only a block begins another. `mend` looks only after copies may have been dropped. The manual gives no time for this, but says to restart the nodes once a lost archive's folder is made again.

It is open. `mend` could also look when the last look is old, which costs requests to the bucket while a ledger is idle.

`TestAnIdleValidatorNoticesThatItsArchiveWasEmptied` shows it, as an expected failure.
