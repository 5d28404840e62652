# A running spare that was given a dead validator's key voted twice

An independent tester, a model, followed the manual after a validator had died in the middle of a height. The spare signed in the same round, and `doctor` named a double signer. No call was lost.

**Cause.** Only a start counted as a loss of memory. A key that appeared later was used at once.

**Fix.** A spare that finds the key of a validator in office forgets its siblings' testimony and ends its links. It then catches up and sits out two heights, or skips to a fresh round, as after a start. **Cost:** it answers nothing for the moment that this takes.

**Tests.** `TestASpareThatIsGivenAKeySignsNothingWhereThatKeyMayHave`, and `TestASpareThatTakesOverASeatSitsOutTwoHeights`.
