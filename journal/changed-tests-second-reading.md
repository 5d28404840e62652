# A second reading of changed tests

These tests were changed together with the code that they test. A model that had made none of the changes compared each with its form at 08335d8a, and asked whether it still guards its promise.
A verdict rests on reading alone, unless its line names a run. [An earlier reading](eased-tests.md) covers other tests.

| Test | Verdict |
|---|---|
| `diverged_test.go` | As strict. Its two old tests keep their assertions, and now hide the nodes' results from each other, as 0.7.0 does. Otherwise [no such block is decided](comparing-results.md). |
| `TestNodeThatExecutesDifferentlyStops` | Rightly replaced, since an outvoted node now copies blocks before it exits. Each block that it shows must be the quorum's, and its error is the same. Only the test's timeout bounds when it exits, so the manual's eight blocks are not asserted. |
| `TestANodeThatExecutedDifferentlyComesBack` | As strict. Only its way to the node's exit has changed. |
| `maporder_test.go` | Rightly replaced, since that contract no longer halts its ledger. **But the runbook's restore after a split was left with no test.** See below. |
| `insist_random_test.go` | Stricter. Its expected failure became the assertion that no handler still waits after 30 rounds without the third ledger. |
| The watchdog's four tests in `internal/host/handlers` | As strict. Their clock is false, so they now say that the machine is not starved, and their assertions are the same. None of them tested a starved thread before either. |
| `TestASourceThatHasShrunkNeedsOnlyItsPresentQuorum` | Rightly replaced. It asked a function for a count, and now runs real processes, with three nodes in place of six. A later edit only waits for the newcomer to answer. Run with the fix taken out, it fails. |
| `TestARelayAloneCarriesTheCallsOfASourceWithAWrongClock` | Rightly replaced. It asked that a word dated a minute ago should count, but such a word may be that old. It now asks that an answer to a challenge counts, and that four other cases do not. The test plays the relay's part itself. |
| `TestR19ARouteOpensHoweverManyRotationsItsEndsHaveMissed` | As strict. Its 10 s only kept an expected failure short. It now has the usual 90 s, both directions, and a second case with old keys. |
| `TestANewcomerThatHasRotatedGetsCallsOnceItIsApproved` | Stricter. Its short wait had the same purpose, and calls must now pass both ways with no reseal. The case that still needs one has its own expected failure. |
| `TestAWrongSettingIsNamedBeforeAGatewayStarts` | Its 404 case was [wrong](bugs/routers-404-keeps-a-gateway-down.md). The new test asserts that the gateway serves and that an app is told of the 404. It does not check that the gateway's log names it. |
| `TestLanesGiveAServiceNoMoreTurnsP5` | As strict. One of its 20 calls goes as a scout, and each service must still have ten. |
| `TestACallIsRefusedAtItsTimeoutWhereverItStandsR8` | As strict. Its pair's scout is out first, and its assertion is the same. |
| `TestAResendOfASavedCallReachesItsLedgerInAnOutageR7` | Stricter. Its expected failure is an assertion, and the resend cannot pass as a scout. |
| `TestACopyThatStopsLateLeavesTheNextAWholeStallLimitW6` | Stricter. It has two more cases, under rules 7, which wait for the hand-over. |
| `TestACallWhosePassIsLostIsNotOfferedAfterALaterOneP13` | As strict. It waits for 25 blocks where it waited for an offer that must no longer come. Run with that wait under rules 7, it failed 3 times of 3. On a slow machine it could pass without reaching the case. |
| `TestANodeAsksNoSourceAboutBlocksThatAreAttested` | As strict. Its nodes keep a slow relay's stream, which only its set-up uses. |

## The restore after a split

A block on which validators split can still be decided, and the runbook's way out is then a restore from one node's data. `TestValidatorsThatSplitGoOnFromTheDataOfOne` now tests that in the engine.
Four validators split evenly, and all take the data of one whose result the corrected contract would not give. The call must still be known, and the ledger must go on.
It passed 36 runs, 24 of them eight at a time on four cores. Without its restore it did not end in 100 s.

**It covers less than the old test did.** That one ran `ferry restore` itself on such data, and read the blame from `ferry doctor`, the log and `/readyz`. Those steps were not brought back, because real processes cannot be told to hide their results.
They would need a proposer that runs 0.7.0.

## A later reading

Another model, which had written none of these, read the tests that changed after that.

| Test | Verdict |
|---|---|
| `TestR17NoNodeLiftsItsLedgerOverALockedBlock` | Rightly replaced. It asserted the refusal that H11 complains of. Its successors lift a block that is only locked or that one node has run, and still refuse one that over a third have run. |
| `TestValidatorsThatSplitGoOnFromTheDataOfOne` | Sound. It fails if the restored ledger takes the call as new, and audits the history afterwards. Its limits are above. |
| The tests of seams in `catchup` | As strict. They now enter below `Level`, which refuses their false history, and a new test asserts that refusal. |
| `TestARowThatNoCodeMakesAgainHoldsUpNoCall` | **Reversed.** It asserted that calls go on beside such a row, which let them spend twice. Its successor asserts the hold, its problem, and the right outcome once the operator has acted. So this is a cost in availability. |
| `TestARequestIsAnsweredThoughItsLoginEndsBeforeItsBlockIsFinalA22` | Stricter. Its expected failure is an assertion, for a call too. |
| `open_test.go` in `documents` | Stricter. One test has a second case, and the old expected failure of the other is an assertion. |
| `TestADirectoryThatHangsTakesABoundedNumberOfThreads` | As strict. Its 500 ms are now the store's own limit, and not the caller's. The bound on threads is the same. |
| `--omit-documents` in `tops3/old-survivor-…` | A fair mend of a set-up, since the changelog has that step and the assertion is the same. The survivor's app is then told of no document. |
| `TestACopyGoesOnAfterEveryNodeHasRestarted` | As strict. It now waits until the peers have trimmed their logs, which its case needs. |
| `restartAfterAMove` in `directory` | As strict. Its old cases keep their 20 polls. |
| The `-with-the-word` copies of two PostgreSQL scripts | Fair mends, which add the operator's step of [books that differ](books-that-differ.md). The originals are wrong as they stand, since new work now waits for that step. |
| The storm's `Erase` that matches `ErrUnknown` | Sound. The manual says that such an erasure may yet take effect. |
| The model's tests of overload in `submit` | Stricter. They have 0.7.0's timeouts and bounds again, and count the wait in line. |
| Its story of a flood of notes | **Reversed,** with [the rule](short-queues.md). It asked that a flood with long timeouts should refuse nothing, which 0.7.0's bound on lateness rules out. |

## The retiring of rules 6, and some helpers

A third model, which had written none of these, compared them with their form at 2bbc5459. Four were also run with their guard taken out, and each then failed.

| Test | Verdict |
|---|---|
| `TestR29ALateWordSplitsNoDealThatHasLostTwoLegs` | As strict. Its control needed a leg under rules 6, which this program cannot run. Run with legs that never waver, it splits its deal. |
| `TestD7ALyingSourceGetsNoTermsPastALedgerUnderRules6` | Rightly replaced, and run. One leg only believes that the other is under rules 6, and must still abort. The older leg's own refusal is 0.7.0's code. |
| `TestR26TermsWaitUntilEveryLedgerHasUpgraded`, `TestA2ALedgerUnderOlderRulesIsSentNoDocument` | Their checks of a peer are as strict, and were run. **Each had lost its check that rules 6 refuse the operation.** A Cosmos chain still asks that in the block of its lift, so `TestR17WhatCameWithRules7StillNeedsThem` restores it. |
| `TestM1OtherEnginesRefuseModules` | **It had lost its check that a module needs rules 7,** which an admin still asks. The same test restores it. |
| `versions_later_test.go`, and `later_rules_test.go` of Cosmos | As strict. They have the same assertions, about a form of rules 8 under rules 7. |
| `TestD7AHandlerGivesTermsOnlyToADeal`, the tests of early offers and of votes with terms or documents, and the golden stories | Rightly cut. Their cases under rules 6 went with the code that they tested. |
| `TestNoUpgradeFencesALedgerWhoseStoreCannotDoThat` | Rightly replaced. Its refusal is the same, from this release's admin and 0.7.0's nodes. This release's nodes are tested by `TestR17NoNodeLiftsItsLedgerToAFenceThatItsStoreCannotKeep`. |
| `leaveOlderRules` | Stricter. It starts from the last release, and lifts one more ledger. |
| `release_test.go` in `documents` | As strict. One test became two with every assertion, and the older ledger now makes a call too. |
| `TestANodeThatStartsBesideABareMountPointLeavesNoCopyThere`, `unmounted` | Stricter. The expected failure is an assertion for a node that has its note. A new node keeps it, under another name. |
| `copiedOver`, `loseAPayment`, `leaveOneCopy`, `startBehind` | As strict. The first three were only split, and the last has one more service, which its old tests do not call. |
| `TestARequestIsAnsweredThoughItsLoginEndsBeforeItsBlockIsFinalA22` | As strict. Its set-up has moved to a helper, with the same times. |

The same later reader judged the last ones.

| Test | Verdict |
|---|---|
| `TestAKeepersProofOutlastsARotationAndARestartInDoubt` | As strict. Its set-up makes one more call, so that the keeper is told of a block. |
| The two restored checks of `strays_test.go` and `remakes_test.go` | Stricter. |
