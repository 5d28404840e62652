# What became of the bugs that the fifth release admitted

Models that wrote none of the code listed every fault that the journal, the manual and the tests of `3cac4e4d` admit, as N1 to N147. A model then looked each one up in the commits, the journal and the tests.
It saw that every test named here exists. It did not undo the fixes to see them fail.

- **Known issue** and **Open** quote the first words of the [README's entry](../docs/known-issues.md), and name its expected failure.
- **Speed** is a missed target of speed or of admission under load, with no loss or wrong answer. No work was done on those.
- **Not reached** means that no fix or attempt was found. Most were never reproduced, so they have no test.

## Faults

| | What it is | State | Evidence |
|---|---|---|---|
| N1 | A ledger runs after it was settled with | Partly fixed | [Entry](bugs/settled-member-returns-and-executes-refunded-calls.md), `TestALedgerThatWasSettledWithDoesNotRunAgain`. Open: "A ledger that its settlement did not stop can run", `TestALedgerThatWasSettledWithDoesNotRunWhileTheSurvivorIsDown` |
| N2 | A settlement trusts a stale copy | Fixed | [Entry](bugs/settlement-trusts-a-backup-that-is-known-to-be-stale.md), `TestASettlementRollsNothingBackOnACopyThatMayBeOld` |
| N3 | A refused `Invoke` takes effect | Fixed | [Entry](bugs/refused-invoke-takes-effect.md), `TestAnErrorAfterAnUnansweredAttemptIsUnknownL5` |
| N4 | A rolled-back long call keeps its writes | Fixed | Rules 6. [Entry](bugs/rolled-back-long-call-keeps-its-writes.md), the golden story "effects with no handler" |
| N5 | A failed timer is dropped | Fixed | Rules 6. [Entry](bugs/timer-is-dropped-without-a-trace.md), the golden story "failing timers" |
| N6 | A restored database pays twice | Fixed | [Entry](bugs/restored-database-pays-twice.md), `TestCodeThatRunsAgainAfterARestoreMakesNoSecondCall`, `TestARepeatThatIsMadeAfterItsLostRowWasEnteredIsInDoubt` |
| N7 | A remembered start outruns its witness | Partly fixed | [Entry](bugs/remembered-start-outruns-a-paused-witness.md), `TestWhomALedgerWaitsFor`. Open: "A ledger that is put back with its machines' memory", `TestARememberedStartHearsItsOneWitnessAmongSeveralMembers` |
| N8 | A young ledger starts again from nothing | Fixed | [Entry](bugs/young-ledger-starts-again-from-nothing.md), `TestAFoundersWordLastsUntilTheFirstBlock` |
| N9 | No start waits for the archive | Fixed | [Entry](bugs/cold-start-passes-over-a-silent-archive.md), `TestAColdStartHeedsTheArchive`, `TestALedgerThatWentOnWithoutItsArchiveWritesOverNoCopy` |
| N10 | A ledger that was put back denies what its gateway confirmed | Fixed | [Entry](bugs/put-back-ledger-denies-what-its-gateway-confirmed.md), `TestAGatewayHoldsItsLedgerToWhatItHasConfirmed`, `TestWhomALedgerWaitsFor` |
| N11 | The default archive cannot bring back a lost site | Fixed | For new ledgers with an archive: [entry](bugs/default-archive-cannot-bring-back-a-lost-site.md), `TestAnArchiveMeansOffSiteBlocksUnlessTheyAreDeclined`. For an idle ledger: [entry](bugs/idle-ledger-mends-its-archive-late.md), `TestAnIdleLedgerMendsItsArchiveWhenThatReturns` |
| N12 | A lone node deletes the second copy | Fixed | [Entry](bugs/lone-node-deletes-the-second-copy.md), `TestALoneNodeKeepsEveryBlockWithoutTheOperatorsWord` |
| N13 | `verify` accepts an abandoned history | Fixed | [Entry](bugs/verify-accepts-an-abandoned-history.md), `TestAProofOfAHistoryThatTheLedgerHasLeftIsRefused`. A ledger in reach also [disowns what retired keys forge](bugs/trust-retired-takes-a-forgery.md), be it [a rotation](bugs/forged-rotation-seats-a-forger.md) or [a time](bugs/retired-keys-redate-a-proof.md) |
| N14 | An old gateway saves a long call as an ordinary one | Not a bug | It takes a gateway of the fourth release, [which no longer runs beside this one](fourth-release-code.md) |
| N15 | A new binary stops archiving under rules 4 | Fixed | Rules 4 are lifted: `TestR17TheNextBlockLiftsALedgerUnderOlderRules` |
| N16 | A revoked token saves a call under rules 4 | Fixed | As N15 |
| N17 | `init` opens services to everyone | Fixed | [Entry](bugs/deployed-services-are-open-to-every-member.md), `TestServicesOnHostsStartClosed` |
| N18 | Nodes keep retired keys | Fixed | [Entry](bugs/nodes-keep-their-retired-keys.md), `TestANodeDeletesItsRetiredKeys` |
| N19 | A survivor signs both sides of a settlement | Fixed | [Entry](bugs/survivor-signs-both-sides-of-a-settlement.md), `TestASettlementThatTheGoneMemberNeverSignedDoesNotVerify` |
| N20 | Approvals do not cover the record key | Known issue | "Approvals do not cover whoever has a member's record key", `TestG1ARecordKeyAloneRetiresNoMemberThatRequiresApprovals` |
| N21 | A restore drops a block with one copy | Fixed | [Entry](bugs/restore-drops-a-block-with-one-copy.md), `TestALastBlockWithOneCopyIsRunAgain` |
| N22 | New disks forget the former archive | Fixed | [Entry](bugs/new-disks-forget-the-former-archive.md), `TestANewDiskLearnsTheFormerPlaceFromItsSiblings` |
| N23 | A false block of the same time passes, and a node on a false history answers | Not a bug | The fifth release had ended both: `TestTheCatalogExposesAFalseBlockOfTheSameTimeWhileTheArchiveIsDown`, `TestASetIsUsedOnlyWithinItsLease`. A node that is cut off [counts as faulty](bugs/false-node-stays-ready.md) |
| N24 | A command's first read is old | Fixed | [Entry](bugs/admin-show-forgets-a-final-change.md), `TestS2OneAttestationOutweighsALiarAndANodeThatIsCutOff` |
| N25 | Proofs of the block before a reseat, and of an unreadable block | Fixed | [Entry](bugs/reseat-after-a-power-cut-spoils-a-block.md), `TestEachBlockTakesTheAttestationsOfItsOwnValidatorsAlone`. An unreadable block gave no wrong answer: `verify` says that it cannot be read, and a flag takes the signatures. `TestABlockThatNoNodeCanReadIsNeitherConfirmedNorDisowned` |
| N26 | A Cosmos chain's only adapter is believed | Known issue | "A Cosmos chain's only adapter is believed", `TestALedgersOnlyAdapterIsNotBelieved` |
| N27 | An adapter follows a rehearsal | Fixed | [Entry](bugs/adapter-follows-a-rehearsal-with-real-keys.md), `TestANewChainIDIsFollowedOnlyOnceItIsTrusted` |
| N28 | One full node counts twice for a root | Fixed | [Entry](bugs/full-node-with-two-names-counts-twice.md), `TestOnlyARootThatFollowsIsPrinted`. Nothing proves a root after an expired one (N145) |
| N29 | The connector takes any `INVALID` for a result that is too large | Fixed | [Entry](bugs/any-invalid-completion-refuses-its-call.md), `TestACompletionThatIsInvalidForAnotherReasonDoesNotBecomeARefusal` |
| N30 | A slow full node's queries are blamed on the contract | Fixed | [Entry](bugs/reads-of-a-millisecond-blame-the-contract.md), `TestReadsOfAMillisecondAreNotBlamedOnTheQueryHandler`. For a query that was never run: [entry](bugs/queued-query-blames-the-network.md) |
| N31 | A waived `Commit` does not show | Fixed | Rules 6, in the leg's verdict. [Entry](bugs/waived-commit-is-proved-as-executed.md), the golden story "commits given up" |
| N32 | An early member has other fingerprints | Known issue | "A member that joined before the fourth release may show other fingerprints", `TestPublishingEndsADifferenceInFirstRecords`. [No fix was built](bugs/newcomer-has-other-fingerprints.md) |
| N33 | `doctor` misses a dead worker and a new chain ID; a borrowed key | Fixed | `TestADeadWorkerIsNamedAfterItsFewCallsHaveExpired`, `TestEachMembersDoctorSaysHowAChainIsTrustedAgain`, `TestARelayIsConnectedUnderItsOwnNameWhoeverElseListsItsKey` |
| N34 | Retired keys mislead a machine with no anchor after 14 days | Fixed | [A file's word now expires](bugs/files-validators-never-expire.md): `TestRetiredKeysMisleadNoReaderAfterTheTrustingPeriod`. |
| N35 | A node poses as the fourth release | Fixed | [That code is deleted](fourth-release-code.md), `TestANodeThatProvesNothingHasNoSeat` |
| N36 | `--replace` seats a retired key | Fixed | [Entry](bugs/replace-seats-a-retired-key.md), `TestAMachineThatMissedEveryChangeOfNodesFindsItsLedgerAndSeatsNoRetiredKey` |
| N37 | A new encryption key reaches a quiet route late | Fixed | [Entry](bugs/missed-key-spreads-slowly.md), `TestR19ARelayThatMissedAChangeOfKeySpreadsItAtOnce` |
| N38 | A retired encryption key comes back after rules 3 | Known issue | "After rules 3 a faulty relay", `TestR19APoolRefusesAKeyThatIsEarlierThanOneFromRules3` |
| N39 | The allowance for inboxes does not bind a liar | Known issue | "A peer that ignores the offer of room", `TestR28TheAllowanceBindsAPeerThatIgnoresItsOffer`, and [why no check mends it](accounts-of-memory.md#a-peer-that-ignores-the-offer-of-room) |
| N40 | Memory that no bound covers | Partly fixed | [Entry](bugs/app-that-reads-nothing-fills-its-gateway.md), `TestAKnownCallerThatReadsNoAnswerIsRefusedAndKeepsNoOtherOut`. Answers being built, outboxes and old blocks [have bounds for all](accounts-of-memory.md). A ledger's gateways and admin are trusted with the rest |
| N41 | Seven faulty members cost a sound relay its connections | Fixed | [Entry](bugs/shared-keys-multiply-accounts.md), `TestMembersThatListEachOthersKeysCostNoSoundRelayItsStream`, and [for over sixty](bugs/many-faulty-relays-keep-large-deliveries-out.md), `TestManyFaultyAccountsCostNoSoundRelayItsStream` |
| N42 | A proposer passes by the ration on records | Partly fixed | Rules 6. [Entry](bugs/proposer-passes-by-the-ration-of-records.md), `TestR20ABlockKeepsToTheRationOfRecords`. A garbled record can still be entered, if its own member has signed it. It cost only that member's relay its place: calls ran both ways, even after a rotation and a restart, and `doctor`, `status`, `proof`, `publish` and the listings worked. `TestR20AnUnfitRecordIsRefusedAndStopsNoOtherMembersMachine` has `fetch`, `join` and `drop` |
| N43 | An early record shows the bucket's address | Known issue | "A record from an early release shows", `TestAnEarlyRecordShowsNoStrangerTheArchive`. `TestPublishingReplacesARecordThatShowsTheArchive` has the changelog's step that ends it. No automatic step was tried |
| N44 | The console's address holds its secret; metrics and profiles are open | Not a bug | The manual states each, so no promise is broken |
| N45 | A cold start waits for a stranger | Known issue | "A member that only a peer has approved", `TestAStrangerThatIsDownHaltsNoColdStart` |
| N46 | A handler that hangs stops its ledger | Partly fixed | [Entry](bugs/one-call-halts-every-pair-of-its-destination.md), `TestAHandlerThatHangsHoldsUpOnlyItsServiceUntilItIsSkipped`. Open: "A handler that hangs holds up its whole service", `TestAHandlerThatHangsHoldsUpOnlyItsPair` |
| N47 | A contract that is not deterministic halts its ledger | Known issue | "A contract that is not deterministic", `TestAHandlerThatRangesOverAMapHoldsUpOnlyItsService` |
| N48 | A query ends two nodes | Partly fixed | [Entry](bugs/one-query-ends-nodes.md), `TestOneQueryDoesNotHaltALedger`. Open: "A Query that overflows its stack", `TestAQueryThatOverflowsItsStackLeavesItsNodeRunning`, and "Two endless queries", `TestEndlessQueriesLeaveTheirServiceItsOthers` |
| N49 | Peers' calls fill the disk | Fixed | [Entry](bugs/peers-calls-fill-the-disk-past-its-reserve.md), `TestR8APeersCallsWaitWhileTheDiskCannotHoldThem`, `TestNewCallsAreRefusedWhileTheDiskIsLow` |
| N50 | Three lost disks halt a ledger | Known issue | "A ledger halts if all but one of its validators", `TestThreeEmptyValidatorsCopyTheFourthAfterARotation` |
| N51 | No command gets past an absent validator at block 1 | Fixed | [Entry](bugs/absent-validator-blocks-the-first-block.md), `TestBlockOneGoesWithoutAValidatorOnlyOnTheOperatorsWord` |
| N52 | A bare claim halts a restored ledger | Fixed | [Entry](bugs/one-false-claim-halts-a-restored-ledger.md), `TestABareClaimHaltsNoRestoredLedger` |
| N53 | A failed `Abandon` never runs again | Fixed | Rules 6. [Entry](bugs/abandon-that-is-not-ready-never-runs-again.md), the golden story "abandon is not ready" |
| N54 | A silent leg of two leaves the source in doubt | Not a bug | The deal touches a ledger that is out of reach, and both cures split deals: [entry](bugs/two-leg-deal-commits-and-leaves-its-source-in-doubt.md), `spec/two_legs.pml` |
| N55 | A third ledger holds up a pair's outcomes | Partly fixed | Rules 6. [Entry](bugs/third-ledger-holds-up-outcomes.md), `broker/insist_test.go`. Open: "A third ledger that has left", `TestR6AThirdLedgerThatIsGoneHoldsUpNoOutcome` |
| N56 | A thawed peer is frozen again | Partly fixed | Rules 6. [Entry](bugs/thaw-needs-the-archive.md), `TestR15AThawAllowsForTheEvidencesClockThoughItsAdminCouldNot`. Open: "A false history whose clock jumped ahead", `TestR15NoSealFromBeforeAThawFreezesAgain` |
| N57 | Forty slow `Send` handlers delay all others | Fixed | [Entry](bugs/many-slow-sends-begin-together.md), `TestManySendsThatProveSlowAtOnceCostAFewBlocks` |
| N58 | A hung validator or archive costs a returning node 30 s | Did not reproduce | Beside a [hung archive](hung-mounts.md) a returning node was ready within 1 s. With one of four validators paused, another came back ten times: with old data, with none, after a rotation, and beside two empty spares. A change was final 3 to 6 s after its start, against 2 s with the first one killed. The state was small |
| N59 | Two adapters are less available than one | Known issue | "Two adapters are less available than one", `TestASecondAdapterThatIsDownStopsNoRead`. It is [the price of believing neither alone](bugs/attached-ledger-believes-one-adapter.md) |
| N60 | A faulty one of two adapters keeps replacing the key | Known issue | "Two adapters are less available than one", `TestOneOfTwoAdaptersCannotKeepItsOwnKeyInForce`. The chain can only [share out the time](bugs/adapter-keeps-its-key-in-force.md) |
| N61 | A route stays shut after missed or lost rotations | Known issue | "Two ledgers that each miss over eight", `TestR19ARouteOpensHoweverManyRotationsItsEndsHaveMissed`. "A rotation between a newcomer's joining", `TestANewcomerThatHasRotatedGetsCallsOnceItIsApproved`. [A lost block](bugs/lost-rotation-shuts-a-route.md) is a known issue too |
| N62 | `restore` refuses a gap that other nodes have | Fixed | [Entry](bugs/restore-refuses-a-gap-that-other-nodes-have.md), `TestRestoreTakesOldBlocksFromANodeThatRunsElsewhere` |
| N63 | A Cosmos full node with one peer waits for a part for ever | Fixed in the example chain | [Entry](bugs/example-full-node-stays-behind.md#a-part-that-was-never-sent-again). On another chain the false mark is in the CometBFT of the node's peer, where nothing of Ferry's runs. The adapter refuses to answer, and the manual asks for several peers |
| N64 | A Cosmos app leaves out `Mempool` or `Lift` | Fixed | [Entry](bugs/app-can-leave-out-its-mempool.md), `TestAnAppCannotLeaveOutItsMempool`. Without `Lift` a node stops and says so: `TestOnlyTheChainsOwnUpgradeOrRestartLiftsItsLedger` |
| N65 | An old large record ends state sync | Fixed | [Entry](bugs/old-large-record-still-ends-state-sync.md), `TestALiftSplitsARecordThatStateSyncWouldRefuse` |
| N66 | A clock that jumps expires calls | Not a bug | The fault model allows it, and both ends agree (N142) |
| N67 | A restarted relay reaches nothing | Partly fixed | [Entry](bugs/restarted-relay-reaches-nothing.md), `TestR20ARestartedRelayFindsNodesThatHaveAllMoved`. Open: "A gateway that was down while", `TestAGatewayFindsItsOnlyNodeAfterANewKeyThatItMissed`. Also open: "A restarted relay can lose a ledger", `TestARestartedRelayFindsTheMovedNodeOfAnotherEngine` |
| N68 | A ledger that stopped with a locked block cannot be lifted | [Fixed since](bugs/locked-block-bars-a-lift.md) | "A ledger under rules 4 or older cannot be lifted", `TestR17ALedgerThatStoppedWithALockedBlockIsLifted`. A ledger of `31ec329` under load met it in four of seven stops that followed the manual. `TestR17NoNodeLiftsItsLedgerOverALockedBlock` requires the refusal, which loses nothing. To finish that block under the new rules [is unsafe](lifting.md), and the manual has the way through each release |
| N69 | Long silences on a starved machine | Speed | |
| N70 | A surge's first seconds are saved and expire | Known issue | "The first seconds of a surge", `TestASurgeAtASlowWorkerIsRefusedBeforeItsCallsExpire` |
| N71 | Refusals outlast a flood | Speed | |
| N72 | A slow worker gets calls refused whatever their timeouts | Speed | |
| N73 | No backpressure for a slow link | Known issue | "A slow link between ledgers", `TestASlowLinkGetsCallsRefusedBeforeTheyExpire`, which models the link. Not reached: a worker that states no concurrency, and slow reads |
| N74 | Other pairs were late beside a hub that was cut off | Speed | |
| N75 | A sound callee is refused beside 250 stuck ones | Known issue | "Hundreds of stuck callees", `TestR8StuckCalleesLeaveRoomForOneThatWasIdle`. A stuck callee looks like an idle one, so room for every first call would have no bound |
| N76 | Large results hold up a route's other pairs | Speed | |
| N77 | Backlogs delay a recovered ledger's receipts | Speed | |
| N78 | Calls that multiply outgrow the waitlist | Known issue | "Calls that multiply for several generations", `TestR8CallsThatMultiplyForGenerationsAllSettle` |
| N79 | Calls that turn slow stall a run, and a moved call has less time | Fixed | Rules 6. [Entry](renewals.md), `TestQuickCallsThatTurnSlowDoNotStallW6`, `TestACopyThatTakesOverACallHasAWholeStallLimitW6` |
| N80 | A second copy stalls a slow first one's calls | Fixed | Rules 6. [Entry](bugs/second-copy-stalls-calls-near-the-limit.md), `TestASecondCopyLosesNoCallOfAFirstThatGivesNoSignsW2` |
| N81 | Calls behind an expired one stall unoffered | Known issue | "After an expiry, a worker's calls", `TestACallThatNoWorkerWasOfferedDoesNotStallAfterAnExpiryW4` |
| N82 | A call that is never handed over holds its pair | Not a bug | The wait is [bounded in turns](bugs/call-waits-its-turn-until-its-deadline.md), and no bound in time can hold: `TestEachPairHasItsTurnWithinALapHoweverBusyTheOthersAreW6` |
| N83 | Cancelled calls are read in every block; a restored caller's call stalls | Fixed | The first went with rules 4 (N15). The fifth release had already fixed the second, since a node says that the caller is barred: `TestHiddenCallsAreReadAgainOnlyIfTheirCallerIsBarred` |
| N84 | Stalls and uneven cuts under rules 4 | Fixed | As N15 |
| N85 | Held pairs pass for an overload | Speed | |
| N86 | Standbys fill a slow link | Known issue | "Standbys repeat large deliveries", `TestAStandbyAddsNoCopyToASlowLink` |
| N87 | Uploads behind one narrow link are cut, and far queries are late | Known issue | "Uploads from many addresses", `TestUploadsFromManyAddressesShareTheServersLink`, and "An overloaded service answers", `TestALongQueueOfQueriesLeavesTimeForARoundTripOfTwoSeconds` |
| N88 | Streams swamp a restarted gateway's link | Speed | |
| N89 | Faulty relays keep the last sound one away | Known issue | "Faulty relays can keep the last sound one", `TestR16FaultyRelaysDoNotKeepTheLastSoundOneFromALedger` |
| N90 | Empty blocks from a liar, a trickled transfer, a handler that seldom sleeps | Not reached | Empty blocks were [measured earlier](liars.md), at 300 ms of mean excess. The other two were not tried |
| N91 | A repeated `rotate` makes newer keys | Partly fixed | A repeat [finishes what waits](late-approvals.md), and one after the end is a new order. Two machines did no harm: eight times, two folders with their own files ran `rotate` 0 to 0.8 s apart, and `reencrypt` together, on four validators. Two rotations were refused as overtaken. Calls ran both ways, both folders verified their proofs, and `doctor` found nothing after a restart |
| N92 | The archive grows unnoticed | Fixed | [Entry](bugs/archive-grows-unnoticed-if-nodes-may-not-delete.md), `TestAValidatorThatMayNotDeleteSaysSo` |
| N93 | A connector exits beside an old gateway | Not a bug | As N14 |
| N94 | `go install URL@latest` fails | Not a bug | The manual installs from a checkout |
| N95 | Figures from earlier builds | Fixed | [The page](../docs/review/performance.md) now says which build each is of. None was measured again |

## Seen once, or never tested

| | What it is | State | Evidence |
|---|---|---|---|
| N96 | Silences in the audit, which leaves much out | Not reached | |
| N97 | A node did not exit on a full disk | Did not reproduce | A validator under load had its disk filled twelve times, with 0 to 88 KiB left. It exited within 0.6 s each time. The machine was not starved, as the first was |
| N98 | A validator that was put back caught up slowly | Not reached | A like fault is fixed: [entry](bugs/put-back-validator-never-catches-up.md), `TestAValidatorThatIsBehindUpholdsTheSetInOffice` |
| N99 | 2,543 calls stalled in a partition | Not reached | A like fault is fixed under rules 6: [entry](bugs/outage-stalls-a-call-that-was-answered.md), the golden story "outages" |
| N100 | The hot stall refused 212,887 calls | Speed | |
| N101 | More refusals than the fourth release when short of CPU | Speed | |
| N102 | One run of `trade` refused, expired or stalled 6,782 calls | Speed | |
| N103 | Three stalls with no grounds | Not reached | As N99 |
| N104 | A few refusals with no overload | Speed | |
| N105 | A node ignored `SIGTERM` beside a hung archive | No fault of Ferry's | [Traced](hung-mounts.md): the node has stopped, and the kernel keeps one thread, even after `SIGKILL` |
| N106 | Silence and an exit on a starved network | Not reached | |
| N107 | Two scenarios became bound by the disk | Speed | |
| N108 | The test of power cuts failed once, and a woken gateway answered too soon | Not reached | |
| N109 | A call took 1,078 ms to be saved | Speed | |
| N110 | An eased test of backlogs, and the audit's allowances | Partly fixed | `TestACallThatExpiresInABacklogIsNotOfferedW4` is stricter. Not reached: the audit |
| N111 | Deleted tests | Partly fixed | `TestTheWorkerVotesOnWhileEarlierVotesWaitForTheirBlock`, `TestATakeoverByARelayThatIsOffDutyIsCountedAsAnAdopters`. Not reached: all of the other 160 |
| N112 | Tests skip without their tools | Fixed | [Entry](bugs/tests-pass-without-their-tools.md), `TestAMissingToolFailsOnlyWhereNothingMayBeSkipped` |
| N113 | Twelve fault scripts that nobody else read | Not reached | |
| N114 | Six fixes with no test | Fixed | `TestReencryptTakesThreeBlocks`, `TestTheStepThatJoinsAChainPaysEachAdapterAndTheGasOfALargeNetwork`, `TestOnePeerCannotFillTheDriversQueue`, `TestAManifestThatOnlyTheCacheHasIsWrittenBeforeATableGoesByIt`, `TestARequestThatTimesOutIsGivenTwiceAsLong`, `TestADriverThatHangsEndsItsProcessWithEveryStack` |
| N115 | No whole ledger lies on real processes | Not reached | |
| N116 | What the storms left out | Not reached | |
| N117 | What the audit leaves out | Not reached | |
| N118 | Workers on deals' legs under load | Not reached | |
| N119 | The three failures at full size | Speed | |
| N120 | Real S3 and Grafana | Not reached | |
| N121 | 256 validators | Not reached | |
| N122 | A store of over 20 million keys | Not reached | |
| N123 | State sync with a large record | Not reached | N65's test runs no state sync |
| N124 | Runs that were not repeated after their fixes | Not reached | |
| N125 | Pacing on older kernels | Not reached | |
| N126 | The units under systemd | Not reached | |

## No fix is possible

[The fault model](../docs/review/protocol.md#fault-model) states each of these.

| | What it is | Safe default | Test |
|---|---|---|---|
| N127 | A call to a silent destination stays open | Wait, or settle | `TestR4TheSourceWaitsForTheVerdictHoweverLate` |
| N128 | Prepared legs stay locked | Stay locked, and report the doubt | `TestD4APreparedLegNeverGivesUpAlone` |
| N129 | Two liars can split a deal | No ledger runs on a backup by accident (N7 to N10) | `TestD5NoLiarSplitsOrStrandsTheHonestLedgers` |
| N130 | A third of the validators stop or lie | Halt, and have peers freeze a fork | `TestForkEvidenceReachesABlock_R15` |
| N131 | Every witness was put back too | A cold start with no witness waits | `TestWhomALedgerWaitsFor` |
| N132 | A vouch for the wrong history | Never vouch automatically | `TestAVouchChoosesNoHistoryForItsOperator` |
| N133 | A simulated ledger is one node | CometBFT on real hosts | `TestLedgersOnHostsAreReplicatedUnlessToldOtherwise` |
| N134 | A block with no sound copy | Keep every block | `TestNodesKeepWhatOneOfThemCouldDestroy`, `TestALoneNodeKeepsEveryBlockWithoutTheOperatorsWord` |
| N135 | Dropped blocks in an archive with no versions | Take back what fits, and fail `doctor` | `TestDroppedBlocksComeBackFromAnArchiveWithNoVersionsOrAreTold` |
| N136 | Old history that nothing proves | `UNAVAILABLE`, and keep the copy | `TestP3WithNoGoodPinOnlyTheOldCopyThatLeadsToTheNodesOwnBlocksIsRead` |
| N137 | The first release's last block on one node | Wait for `restore` | `TestTheOnlyHolderOfABlockOfTheFirstReleaseCannotChangeIt` |
| N138 | Blocks from rules 1 | Refuse such proofs | `TestBlocksFromRules1ProveOutcomesAndNothingElse` |
| N139 | Off-site blocks need their bucket | Stop, and say so | `TestNoCallIsSavedWhileTheArchiveIsDown` |
| N140 | No quorum in reach, or 14 days away | Refuse | `TestTrustExpiresUnlessItIsUsed` |
| N141 | Retired keys count until a rotation is heard of | `rotate` waits out the 3 s, and names the peers that lag: [entry](bugs/rotate-returns-while-retired-keys-count.md) | `TestARotationOutlastsReadersLeasesAndNamesThePeersThatLackIt` |
| N142 | Wrong clocks | Both ends agree | `TestR24SmallGainsAddUpToSteps` |
| N143 | A stalled call holds its pair | Hold only that pair | `TestR5AStallHoldsItsOwnPairUntilTheLimit` |
| N144 | Outside systems hear late, or twice | At least once, under one ID | `TestTwoCopiesDeliverEverythingInOrderThroughKillsAndErrors` |
| N145 | A Cosmos root expires | Stall, and warn days before | `TestJoinRefusesAnExpiredRoot`, `TestARootThatIsNotRenewedIsNamedDaysBeforeItExpires` |
| N146 | A Cosmos chain's calls can be read | The manual keeps the full node beside its adapter | None, since it is advice |
| N147 | A second gateway is behind | Never answer below what the client has seen | `TestListingsInfoAndRefusalsAreNoOlderThanWhatWasHeard` |
