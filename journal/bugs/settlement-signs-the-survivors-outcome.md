# A settlement signed an outcome that the survivor had made up

A tester, a model, wrote `executed` and a result into the survivor's draft. The gone member's admin signed it as the manual prints, beside a whole bucket that had never seen the call, and the callback ran.

**Cause.** The signer marks calls in the same file that the survivor wrote, so `sign` could not tell whose word an outcome was. Reading showed the reverse too: `rolled-back` in a draft got past the check that asks for `--roll-back-rest`.

**Fix.** Every outcome is from a copy, or needs the signer's word on the command line. A plain rollback counts as an open call. Anything else is listed, and is signed only if `--written` gives the number of such calls.

Refusing only beside a whole archive would have left the same trick wherever there is none. Naming each call by key would not do, since keys are a service's own and results must be in the file anyway.

**Cost.** An admin who marks calls by hand gives one more flag.

**Test.** `TestR29ASignerTakesNoOutcomeFromTheSurvivorsDraft`.
