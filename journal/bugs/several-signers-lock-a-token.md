# Several signers could lock a token together

A tester, a model, read that each signer tries a wrong PIN once. Four nodes' signers on one token would use up the three tries that some allow.

**Cause.** A signer remembered only its own refusal.

**Fix.** It tries no PIN while the token says that one try is left. Signers that ask in the same instant can still all pass that check.

**Cost.** A right PIN is not tried then either, so someone must log in once with the vendor's tool.

**Test.** `TestASignerNeverSpendsATokensLastTry`, with a module that sets the flag, since SoftHSM never does.
