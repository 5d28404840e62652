# `proof --from` denied a call that the copy listed

An independent tester, a model, asked a backup for the proof of a call whose dated key was past its window. It said that no such call was saved.

**Cause.** A copy's look-up read only the state, and a forgotten key counted as an unknown one.

**Fix.** A copy searches its blocks as a node does, and a key that stays forgotten has an error of its own.

**Test.** `TestACopyFindsACallWhoseDatedKeyIsForgotten`.
