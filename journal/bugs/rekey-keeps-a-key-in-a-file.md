# `rekey` with a signer left the key in a file

A tester, a model, ran it without `$FERRY_SIGNER`, withdrew that, and ran it again with the variable. It exited 0, and the admin key was a plain file. So it was with a record key.

**Cause.** A run goes on with the key that an earlier one made, since the ledger may have it, whatever kind that is.

**Fix.** While a signer is named, such a key is set aside unless the admins' log has it as made or waiting. If it has, the command finishes that change and then fails, saying to run it again. That costs nothing otherwise.

**Test.** `TestAKeyThatAnEarlierRunLeftInAFileDoesNotTakeTheSignersPlace`.
