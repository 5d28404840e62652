# A webhook's refused start voided a live copy's votes

A tester, a model, ran a second copy with no file and no `--from-block` under a supervisor, which started it again after each refusal. The sound copy's votes were voided each time. No release had this bug.

**Cause.** The fix for [a restored service's held votes](restored-webhook-service-oversells-by-a-held-vote.md) sent `Disband` before the checks that can refuse a start.

**Fix.** The checks run first, with a trial of the spool's rewind. They run again after `Disband`, since the cursors must cover what the old votes have decided.

**Cost.** A start that bars votes makes those few reads twice. One that races with the service's very first call can still be refused after `Disband`, but only once.

**Test.** `TestAStartThatIsRefusedVoidsNoVoteOfAnotherCopy`.
