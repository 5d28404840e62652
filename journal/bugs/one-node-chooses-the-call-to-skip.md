# One node chose the call that the admin skipped

An independent tester, a model, had one validator name a stuck call truly, and give the order to skip the next. `doctor` counted nodes by their sentence and printed the last one's order, so a sound call was rolled back.

`doctor` now counts nodes by the call in their order, words the finding from that, and prints a command only if enough seats name it. Fewer nodes get only the advice to restart them.

`TestS2OneNodeDoesNotChooseTheCallToSkip` shows it.
