# A former place of the archive passed for the present one

An independent tester, a model, moved an archive, and later signed a settlement with files that named the former place. It rolled back executed calls.

**Cause.** Nothing at the former place said that the ledger had gone on elsewhere.

**Fix.** Each validator signs a mark there that names the new place. Readers refuse a place that over a third of the validators have left. A place that the nodes can no longer write gets no mark, and nor does one that was left before this release.

**Test.** `TestAFormerPlaceOfTheArchiveIsRefused` and `TestAPlaceThatTheValidatorsHaveLeftIsInDoubtUntilTheyReturn`.
