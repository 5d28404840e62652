# A bucket that was put back stayed without its spans

A tester, a model, followed the manual's "put it back". The validators wrote a new checkpoint, `doctor` found nothing, and a restore two minutes later lacked block 65. 0.7.0 does the same.

**Cause.** The keeper saw the loss, and the scrubber was not told. Only its hourly patrol would have found the spans.

**Fix.** A look that finds an earlier checkpoint than the last, or a block missing, has the spans tended again from two before that checkpoint.

**Left.** A node that was down while the bucket went back has no earlier look to compare. Its patrol begins at its start.

**Test.** `TestAnArchiveThatIsPutBackFromACopyGetsItsSpansAgain`.
