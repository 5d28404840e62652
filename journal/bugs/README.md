# Bugs

Each entry says who found one bug, how it showed, its cause, the fix with its cost, and the test. The testers were models.

- [a-month-of-keeping-is-a-minute](a-month-of-keeping-is-a-minute.md): `--keep-documents 1m` erased a service's documents after a minute.
- [abandon-that-is-not-ready-never-runs-again](abandon-that-is-not-ready-never-runs-again.md): An Abandon that was not ready never ran again.
- [abandoned-retire-is-invisible-to-doctor](abandoned-retire-is-invisible-to-doctor.md): `doctor` missed a member that had begun to retire.
- [absent-peers-completions-stop-every-pair](absent-peers-completions-stop-every-pair.md): Completions for an absent peer stopped all others.
- [absent-spares-keep-ledger-halted](absent-spares-keep-ledger-halted.md): Three validators of four stayed halted for want of their spares.
- [absent-validator-blocks-the-first-block](absent-validator-blocks-the-first-block.md): One absent validator kept a new ledger from its first block.
- [absent-validator-costs-many-turns-on-slow-disks](absent-validator-costs-many-turns-on-slow-disks.md): On slow disks, one absent validator cost seven rounds.
- [accepted-loss-excuses-a-later-order](accepted-loss-excuses-a-later-order.md): A loss that was accepted once excused a later order.
- [accepted-loss-is-undone-by-the-gateway](accepted-loss-is-undone-by-the-gateway.md): A gateway stopped a ledger whose loss had been accepted.
- [accepted-loss-leaves-the-ledger-mute](accepted-loss-leaves-the-ledger-mute.md): After `--accept-loss`, the ledger answered nobody.
- [activation-that-crosses-a-drop-halts-the-ledger](activation-that-crosses-a-drop-halts-the-ledger.md): An activation that crossed a drop halted its ledger.
- [adapter-follows-a-rehearsal-with-real-keys](adapter-follows-a-rehearsal-with-real-keys.md): An adapter followed a rehearsal that had the real keys.
- [adapter-keeps-its-key-in-force](adapter-keeps-its-key-in-force.md): One of two adapters could hold up a Cosmos chain's incoming routes for good.
- [adapter-never-leaves-a-rewound-idle-chain](adapter-never-leaves-a-rewound-idle-chain.md): An adapter never left an idle chain that had gone back.
- [adapters-follow-a-chain-that-went-back](adapters-follow-a-chain-that-went-back.md): Adapters followed a Cosmos chain that had gone back under the same ID.
- [adapters-report-rules-that-their-chain-lacks](adapters-report-rules-that-their-chain-lacks.md): Adapters reported rules that their chain lacked.
- [added-adapter-cannot-be-given-a-root](added-adapter-cannot-be-given-a-root.md): `ferry cosmos trust` did not run on an added adapter's machine.
- [added-validator-fails-every-rotation](added-validator-fails-every-rotation.md): After a validator was added, every rotation failed half way.
- [admin-change-on-a-full-disk](admin-change-on-a-full-disk.md): A full disk left an empty key file that failed every later `rekey`.
- [admin-command-under-sudo](admin-command-under-sudo.md): A command run as root left keys that the nodes could not read.
- [admin-show-forgets-a-final-change](admin-show-forgets-a-final-change.md): A command believed a liar and a node that was cut off.
- [admission-refuses-sound-calls-and-saves-doomed-ones](admission-refuses-sound-calls-and-saves-doomed-ones.md): Admission refused sound calls, and saved doomed ones.
- [agreeing-endorsers-admit-nobody](agreeing-endorsers-admit-nobody.md): Endorsers that agreed admitted nobody.
- [alerts-page-for-old-calls](alerts-page-for-old-calls.md): A restart or a missed scrape paged for old or quick calls.
- [already-so-beside-a-contrary-change](already-so-beside-a-contrary-change.md): Commands said "already so" while a contrary change waited.
- [an-id-alone-gives-a-peer-power](an-id-alone-gives-a-peer-power.md): A peer that knew only an ID could bar its erasure, or have it passed on.
- [answer-of-200-is-repeated-for-ever](answer-of-200-is-repeated-for-ever.md): A verdict that was answered with 200 was repeated for ever.
- [answered-call-stalls-while-its-vote-waits](answered-call-stalls-while-its-vote-waits.md): An answered call stalled while its vote waited for room.
- [backlogs-end-a-relay](backlogs-end-a-relay.md): Many routes' backlogs took a relay past the chart's memory.
- [backup-overwrites-the-true-history](backup-overwrites-the-true-history.md): A repeated backup replaced the only true state, and then refused.
- [base-with-one-copy-is-called-missing](base-with-one-copy-is-called-missing.md): A generation's base with one copy was called missing.
- [busy-or-hung-pair-shuts-others-out](busy-or-hung-pair-shuts-others-out.md): Calls open on one pair left no room for any other pair of the peer.
- [call-in-line-outlasts-its-vouching](call-in-line-outlasts-its-vouching.md): A call that had waited 96 s was refused for good, for a document that had long arrived.
- [busy-old-site-bars-every-restore](busy-old-site-bars-every-restore.md): While the old site was still busy, every restore was refused before it could stop that site.
- [call-is-saved-with-a-decayed-document](call-is-saved-with-a-decayed-document.md): The first call with a document that had decayed was saved.
- [call-with-spent-tries-stalls-in-full-blocks](call-with-spent-tries-stalls-in-full-blocks.md): After its fourth try, a call stalled while its vote waited for room.
- [answered-calls-count-as-unanswered](answered-calls-count-as-unanswered.md): Calls whose callback failed counted as unanswered.
- [answers-over-4-mib](answers-over-4-mib.md): Answers over 4 MiB.
- [any-invalid-completion-refuses-its-call](any-invalid-completion-refuses-its-call.md): Any invalid completion refused its call.
- [any-page-uploads-with-a-certificate](any-page-uploads-with-a-certificate.md): Any web page could upload with a browser's certificate.
- [any-warning-stops-the-postgres-connector](any-warning-stops-the-postgres-connector.md): Any warning from PostgreSQL stopped the connector.
- [app-can-leave-out-its-mempool](app-can-leave-out-its-mempool.md): A Cosmos app could leave out its mempool.
- [app-can-rewrite-an-outcome](app-can-rewrite-an-outcome.md): An app could rewrite an outcome.
- [app-mempool-and-full-block-halt-the-chain](app-mempool-and-full-block-halt-the-chain.md): With the SDK's app-side mempool, a proposer rejected its own blocks for ever.
- [app-mempool-fills-full-nodes](app-mempool-fills-full-nodes.md): With the SDK's app-side mempool, full nodes filled up.
- [app-mempool-strands-calls-of-several-adapters](app-mempool-strands-calls-of-several-adapters.md): With the SDK's app-side mempool and three adapters, calls stalled for minutes.
- [app-that-reads-nothing-fills-its-gateway](app-that-reads-nothing-fills-its-gateway.md): An app that read no answers could fill its gateway's memory.
- [app-user-gets-the-connectors-rights](app-user-gets-the-connectors-rights.md): An app's user could borrow the connector's rights.
- [app-without-the-vote-can-be-stopped](app-without-the-vote-can-be-stopped.md): A Cosmos app that left out the module's vote could be stopped by one proposer.
- [approve-revives-a-relay-that-was-shut-out](approve-revives-a-relay-that-was-shut-out.md): Approving a dropped record gave a removed relay its access back.
- [approved-commands-never-finish](approved-commands-never-finish.md): Approved commands never finished.
- [approved-rekey-says-already-so](approved-rekey-says-already-so.md): A `rekey` that was approved said that it had changed nothing.
- [approver-cannot-read-a-change-of-machines](approver-cannot-read-a-change-of-machines.md): An approver could not read a change of machines.
- [approver-does-not-check-an-upgrade](approver-does-not-check-an-upgrade.md): An approver did not check an upgrade.
- [archive-grows-unnoticed-if-nodes-may-not-delete](archive-grows-unnoticed-if-nodes-may-not-delete.md): An archive grew without end, and only the log said so.
- [archive-lacks-one-blocks-attestation](archive-lacks-one-blocks-attestation.md): The archive lacked one block's attestation, and restored nothing.
- [archive-lacks-the-peers-lists](archive-lacks-the-peers-lists.md): A ledger that came back from its archive was no witness any more.
- [archive-outage-stops-a-restarted-connector](archive-outage-stops-a-restarted-connector.md): An archive's outage stopped a connector that restarted.
- [archive-reader-ignores-the-buckets-versions](archive-reader-ignores-the-buckets-versions.md): Some readers ignored the bucket's versions.
- [archive-refuses-true-data](archive-refuses-true-data.md): A false history kept the true data from starting.
- [archive-that-is-set-again-is-said-to-be-whole](archive-that-is-set-again-is-said-to-be-whole.md): An archive that was set again passed for whole.
- [attach-step-fails-with-three-adapters](attach-step-fails-with-three-adapters.md): The step that joins a Cosmos chain failed with three adapters, and in a large network.
- [attached-ledger-believes-one-adapter](attached-ledger-believes-one-adapter.md): A ledger with under four adapters believed any one of them.
- [attached-ledger-cannot-gain-an-adapter](attached-ledger-cannot-gain-an-adapter.md): An attached ledger could not gain an adapter.
- [attested-result-waits-after-a-wrong-clock](attested-result-waits-after-a-wrong-clock.md): After a wrong clock, nodes waited 30 s to keep a result that was attested.
- [audit-counts-payloads-after-their-receipts](audit-counts-payloads-after-their-receipts.md): The audit counted a payload against its window after its receipt had come.
- [audit-misses-a-full-half](audit-misses-a-full-half.md): The audit filled a caller's half of a route only by chance.
- [backed-up-watermark-refused](backed-up-watermark-refused.md): A watermark from a backup stopped a simulated ledger that has an archive.
- [backlog-never-drains-over-slow-link](backlog-never-drains-over-slow-link.md): A relay gave up every read of a backlog on a slow link.
- [backup-after-vouch-forks-ledger](backup-after-vouch-forks-ledger.md): A backup made just after `ferry vouch` started without asking anyone.
- [backup-forgets-the-generation](backup-forgets-the-generation.md): A backup that was made with a kit alone had no generation, and was refused when needed.
- [backup-from-before-a-vouch-gets-through](backup-from-before-a-vouch-gets-through.md): A backup from before a vouch got past the machine's memory.
- [backup-from-before-the-first-peer-waits-for-nobody](backup-from-before-the-first-peer-waits-for-nobody.md): A backup from before the first peer waited for nobody.
- [backup-keeps-an-abandoned-history](backup-keeps-an-abandoned-history.md): `ferry backup` passed an abandoned history as whole.
- [backup-obeys-a-former-admin](backup-obeys-a-former-admin.md): A backup obeyed an admin who had since been replaced.
- [backup-over-the-store-keeps-erased-documents](backup-over-the-store-keeps-erased-documents.md): A backup that was copied over the store kept erased documents for a day.
- [backups-lack-the-records](backups-lack-the-records.md): The listed backups could not restore a ledger whose nodes had been replaced.
- [bad-list-of-documents-ends-a-worker](bad-list-of-documents-ends-a-worker.md): One result's list of documents ended every copy of a worker, or held up its pair's completions.
- [bad-vote-races-with-checked-signatures](bad-vote-races-with-checked-signatures.md): A bad signature could crash the node that refused it.
- [bare-mount-point-spoils-the-archive](bare-mount-point-spoils-the-archive.md): Six seconds of a bare mount point spoiled the archive.
- [bare-mount-point-swallows-documents](bare-mount-point-swallows-documents.md): A dropped mount swallowed the documents of executed calls.
- [batch-of-payments-is-stalled-by-its-own-commits](batch-of-payments-is-stalled-by-its-own-commits.md): A batch's own commits stalled the next payment.
- [booted-ledger-waits-for-peer-that-moved](booted-ledger-waits-for-peer-that-moved.md): A ledger that booted never found a peer that had moved.
- [borrowed-key-hides-a-relay](borrowed-key-hides-a-relay.md): A borrowed key made a live relay look down.
- [brief-survey-lags-its-block](brief-survey-lags-its-block.md): A brief survey could lack a head of the block that it named.
- [broken-connections-use-up-a-calls-renewals](broken-connections-use-up-a-calls-renewals.md): Broken connections use up a call's renewals.
- [bucket-from-before-a-shown-order](bucket-from-before-a-shown-order.md): A restore took a bucket from before a reseat.
- [bulk-loaded-row-never-leaves](bulk-loaded-row-never-leaves.md): A loader's row never left.
- [burst-delays-every-route-of-a-hub](burst-delays-every-route-of-a-hub.md): One route's burst delayed every route of a hub.
- [burst-of-documents-fails-as-over-quota](burst-of-documents-fails-as-over-quota.md): A burst of small documents failed saved calls as `over_quota`.
- [burst-passes-the-bound-on-unread-answers](burst-passes-the-bound-on-unread-answers.md): A burst of reads passes a gateway's bound on unread answers.
- [busy-chain-strands-calls-in-a-full-nodes-mempool](busy-chain-strands-calls-in-a-full-nodes-mempool.md): A few busy seconds on a Cosmos chain stopped its calls for two minutes.
- [busy-queries-are-all-answered-too-late](busy-queries-are-all-answered-too-late.md): Busy queries were all answered too late for a distant gateway.
- [busy-worker-hides-a-stalled-pair](busy-worker-hides-a-stalled-pair.md): A busy worker's pairs hid a stalled one from `doctor`.
- [call-backs-deadlock-while-terms-are-raised](call-backs-deadlock-while-terms-are-raised.md): Handlers that called back deadlocked while terms were being raised.
- [call-is-saved-with-a-lost-document](call-is-saved-with-a-lost-document.md): A call was saved with a document that the store had lost.
- [call-stalls-behind-a-void-vote](call-stalls-behind-a-void-vote.md): A call stalled while it waited for a void `Vote`.
- [call-stalls-behind-an-earlier-streams-vote](call-stalls-behind-an-earlier-streams-vote.md): A call stalled while it waited for an earlier stream's `Vote`.
- [call-stays-timed-after-its-stream-has-ended](call-stays-timed-after-its-stream-has-ended.md): A call stayed timed after its stream had ended.
- [call-waits-in-line-past-its-timeout](call-waits-in-line-past-its-timeout.md): A call waited in line past its timeout.
- [call-waits-its-turn-until-its-deadline](call-waits-its-turn-until-its-deadline.md): A call that waits its turn with a busy worker may do so until its deadline.
- [callback-that-returns-a-refusal-holds-its-pair](callback-that-returns-a-refusal-holds-its-pair.md): A Callback that returns a third ledger's refusal holds its pair.
- [callback-waits-for-an-erased-document](callback-waits-for-an-erased-document.md): After a restore, a Callback waited for good for a document that the store had erased.
- [callback-waits-for-its-own-long-place](callback-waits-for-its-own-long-place.md): A Callback waited for the long place that its own call held.
- [callee-names-its-callers-document](callee-names-its-callers-document.md): Open: a callee can name in its result a document that only its caller has.
- [calls-are-abandoned-before-their-timers](calls-are-abandoned-before-their-timers.md): Calls were abandoned before the timers that were to complete them.
- [calls-in-line-shut-their-token-out](calls-in-line-shut-their-token-out.md): Calls in line for a dead peer shut their token out.
- [calls-near-their-deadline-stall-unoffered](calls-near-their-deadline-stall-unoffered.md): Calls that are about to expire end as stalled, without being offered.
- [calls-stall-while-another-service-is-checked](calls-stall-while-another-service-is-checked.md): Calls stalled while another service of the database was checked.
- [calls-stall-while-their-connector-waits](calls-stall-while-their-connector-waits.md): Calls stalled while their connector waited for a connection, or checked for a restore.
- [calls-that-call-back-deadlock-after-outage](calls-that-call-back-deadlock-after-outage.md): Two services that call each other back deadlocked after an outage.
- [calls-that-turn-slow-stall-a-worker](calls-that-turn-slow-stall-a-worker.md): Calls that turned slow made a Go worker stall quick ones.
- [calls-to-two-ledgers-deadlock](calls-to-two-ledgers-deadlock.md): Handlers that called two ledgers deadlocked after an outage.
- [calls-until-omits-end-of-day](calls-until-omits-end-of-day.md): `ferry calls --until` passed an unfinished day off as whole.
- [calls-without-long-places-block-others](calls-without-long-places-block-others.md): Calls that were saved without long places blocked others.
- [cancel-denies-a-call-in-line](cancel-denies-a-call-in-line.md): `Cancel` said `NOT_FOUND` of a call that left its line into the same block.
- [cancel-ends-an-overdue-call](cancel-ends-an-overdue-call.md): A cancel ran Abandon again for an overdue call.
- [cancel-of-an-upgrade-in-force-is-already-so](cancel-of-an-upgrade-in-force-is-already-so.md): A late `upgrade --cancel` said "already so".
- [cancel-waits-behind-the-calls-it-would-free](cancel-waits-behind-the-calls-it-would-free.md): A cancel waited behind the calls that it would have freed.
- [cancelled-calls-are-read-in-every-block](cancelled-calls-are-read-in-every-block.md): Cancelled calls are read in every block while their pair awaits an ack.
- [cancelled-row-in-line-is-executed](cancelled-row-in-line-is-executed.md): A PostgreSQL row that had waited for 17 s was paid despite its cancel.
- [cancels-stop-a-pair](cancels-stop-a-pair.md): Steady cancels stopped a pair.
- [cancels-summon-no-relay](cancels-summon-no-relay.md): Cancels, greetings and thaws summoned no relay.
- [certificate-with-a-bom-is-refused](certificate-with-a-bom-is-refused.md): PEM files as PowerShell saves them had "no PEM data".
- [change-of-nodes-restarts-them-all](change-of-nodes-restarts-them-all.md): A change to a ledger's list of nodes restarts them all at once.
- [chart-makes-names-that-are-too-long](chart-makes-names-that-are-too-long.md): Long hosts gave Services of over 63 characters.
- [checker-misses-a-margin](checker-misses-a-margin.md): The checker took a lawful stall for a wrong verdict.
- [claim-in-capitals-is-the-subject](claim-in-capitals-is-the-subject.md): A claim named `Sub` passed for the subject.
- [claimed-port-is-given-twice](claimed-port-is-given-twice.md): Two test networks were given the same port.
- [client-prove-denies-saved-call](client-prove-denies-saved-call.md): The Go client's Prove denied a call that it had saved.
- [client-retries-a-key-that-is-not-utf-8](client-retries-a-key-that-is-not-utf-8.md): The Go client retried for ever a request that it could not encode.
- [client-stays-with-a-gateway-that-lost-its-store](client-stays-with-a-gateway-that-lost-its-store.md): Clients stayed with a gateway that had lost its store.
- [clock-behind-locks-gateways-out](clock-behind-locks-gateways-out.md): A gateway whose clock was a year behind kept its machine's gateways from starting.
- [clock-excursion-expires-calls-for-hours](clock-excursion-expires-calls-for-hours.md): A clock that was wrong for six seconds expired calls for eight hours.
- [clock-jump-before-a-thaw-freezes-again](clock-jump-before-a-thaw-freezes-again.md): A false history whose clock jumped ahead can freeze a mended peer again.
- [clock-put-right-in-steps-leaves-its-ledger-ahead](clock-put-right-in-steps-leaves-its-ledger-ahead.md): A clock that is put right in steps leaves its ledger ahead.
- [cloned-database-keeps-a-survey](cloned-database-keeps-a-survey.md): A cloned database kept another service's survey.
- [cold-start-passes-over-a-silent-archive](cold-start-passes-over-a-silent-archive.md): A cold start passed over its archive.
- [call-stalls-while-its-gateway-reads-it](call-stalls-while-its-gateway-reads-it.md): A sound call stalled behind a stalled one, if the gateway's next read was slow.
- [cold-start-with-empty-nodes-deadlocks](cold-start-with-empty-nodes-deadlocks.md): Two ledgers that booted with an empty node each waited for each other.
- [command-builds-on-an-earlier-record](command-builds-on-an-earlier-record.md): A command built on an earlier record than its ledger had.
- [commit-runs-before-its-completion](commit-runs-before-its-completion.md): After a failover, commit ran before the trigger that had completed its call.
- [complete-prepares-a-leg-and-says-it-failed](complete-prepares-a-leg-and-says-it-failed.md): A completion prepared a leg, and was reported as void.
- [complete-succeeds-and-says-it-failed](complete-succeeds-and-says-it-failed.md): A completion succeeded, and was reported as void.
- [completion-held-up-through-a-restore-counts](completion-held-up-through-a-restore-counts.md): A completion that was held up through a restore still counted.
- [compressed-upload-arrives-as-gzip](compressed-upload-arrives-as-gzip.md): A compressed upload arrived as gzip's bytes.
- [connector-cannot-use-pgbouncer](connector-cannot-use-pgbouncer.md): The connector could not use PgBouncer.
- [connector-joins-a-half-restored-database](connector-joins-a-half-restored-database.md): The connector worked in a database that was half restored.
- [console-blames-the-wrong-step](console-blames-the-wrong-step.md): Slow workers and documents passed for slow relays, and terms were never shown.
- [console-blames-the-wrong-step](console-blames-the-wrong-step.md): The console blamed a worker for an outage.
- [console-freezes-on-a-quiet-route](console-freezes-on-a-quiet-route.md): The console froze on a quiet route.
- [console-misstates-times-and-texts](console-misstates-times-and-texts.md): The console misstated times and texts.
- [contract-that-is-not-deterministic-halts-its-ledger](contract-that-is-not-deterministic-halts-its-ledger.md): One call to a contract that was not deterministic halted its ledger.
- [contracttest-clocks-drift-apart](contracttest-clocks-drift-apart.md): The ledgers' clocks drifted apart in contracttest.
- [copy-denies-a-call-with-a-dated-key](copy-denies-a-call-with-a-dated-key.md): `proof --from` denied a call that the copy listed.
- [copy-of-the-state-begins-again](copy-of-the-state-begins-again.md): A copy of the state began again after each power cut.
- [corrected-clock-leaves-timers-unfired](corrected-clock-leaves-timers-unfired.md): A quiet ledger's timers stood still once its clock was put right.
- [corrected-clock-puts-ledger-ahead](corrected-clock-puts-ledger-ahead.md): A clock that was put right left its ledger 43 s ahead.
- [corrected-expiry-is-ignored](corrected-expiry-is-ignored.md): A corrected expiry was ignored.
- [corrected-reseat-order-is-refused](corrected-reseat-order-is-refused.md): An order that was never carried out spoilt the next one.
- [corrected-settlement-is-already-so](corrected-settlement-is-already-so.md): A corrected settlement was said to be applied.
- [corrected-settlement-of-a-leg-is-passed-over](corrected-settlement-of-a-leg-is-passed-over.md): A corrected settlement of a leg was taken, and passed over.
- [cosmos-burst-shuts-out-a-worker](cosmos-burst-shuts-out-a-worker.md): A burst of calls shut a Cosmos chain's worker out.
- [cosmos-module-drops-attachments](cosmos-module-drops-attachments.md): A Cosmos module's call was executed without its documents.
- [cosmos-worker-gets-no-offers-after-restart](cosmos-worker-gets-no-offers-after-restart.md): A Cosmos chain's worker that had been away got no offers.
- [counters-miss-a-deferred-calls-end](counters-miss-a-deferred-calls-end.md): The rollback counters missed a call that had been pending.
- [crash-stalls-calls-beside-a-slow-ledger](crash-stalls-calls-beside-a-slow-ledger.md): A database's crash stalls a call beside a slow ledger's service.
- [cut-download-ends-a-restore](cut-download-ends-a-restore.md): One connection that was cut ended a restore, which then advised `--accept-loss`.
- [cut-off-gateway-calls-a-valid-token-bad](cut-off-gateway-calls-a-valid-token-bad.md): A cut-off gateway called a valid token bad, so clients never tried the next.
- [cut-off-nodes-deny-a-settlement](cut-off-nodes-deny-a-settlement.md): Nodes that were cut off denied a settlement.
- [cut-short-settlement-refunds-a-deal](cut-short-settlement-refunds-a-deal.md): A settlement that was cut short let an executed deal be refunded.
- [cut-state-file-crashes-the-webhook-connector](cut-state-file-crashes-the-webhook-connector.md): A state file that was cut short crashed the webhook connector.
- [cut-streams-keep-a-hung-call](cut-streams-keep-a-hung-call.md): Streams that were cut often kept a hung call for ever.
- [cut-upload-is-told-that-nothing-is-stored](cut-upload-is-told-that-nothing-is-stored.md): A cut upload was told that nothing was stored.
- [damaged-block-fails-other-look-ups](damaged-block-fails-other-look-ups.md): A look-up of a damaged block failed those that shared its read.
- [damaged-block-hangs-listings](damaged-block-hangs-listings.md): One damaged block hung every listing.
- [damaged-block-keeps-new-nodes-out](damaged-block-keeps-new-nodes-out.md): One damaged block kept every empty node from answering.
- [damaged-block-waits-for-spares](damaged-block-waits-for-spares.md): A damaged block kept a new node waiting for spares that were off.
- [damaged-compiled-code-changes-an-outcome](damaged-compiled-code-changes-an-outcome.md): A damaged file of compiled code changed an outcome.
- [damaged-old-block-stops-ledger](damaged-old-block-stops-ledger.md): One wrong bit in an old block kept a ledger from starting.
- [damaged-rotation](damaged-rotation.md): One damaged rotation stopped calls, hid later blocks and kept new nodes out.
- [damaged-runs-deletes-history](damaged-runs-deletes-history.md): One wrong bit in the list of runs made a refused start delete the history.
- [damaged-salt-erases-the-log](damaged-salt-erases-the-log.md): One wrong bit in the salt made a refused start erase the log.
- [damaged-secret-is-deleted](damaged-secret-is-deleted.md): One bad bit deleted a decryption secret.
- [dead-copies-lock-out-shared-workers](dead-copies-lock-out-shared-workers.md): Dead copies filled a crew, and no worker could join it again.
- [dead-ledger-takes-all-summonses](dead-ledger-takes-all-summonses.md): One dead peer took every summons.
- [dead-leg-holds-up-a-sound-pair](dead-leg-holds-up-a-sound-pair.md): A deal with a dead leg held up calls to a sound ledger.
- [dead-peer-blocks-every-pair-of-a-token](dead-peer-blocks-every-pair-of-a-token.md): Calls that waited for one dead peer stopped every request of their token.
- [dead-peer-holds-back-a-batch](dead-peer-holds-back-a-batch.md): A `CallBatch` got no answer for 30 s if one of its calls stood in line.
- [dead-peers-lines-fill-the-share](dead-peers-lines-fill-the-share.md): The lines for dead peers filled a service's share.
- [dead-tables-keep-a-disk-at-its-reserve](dead-tables-keep-a-disk-at-its-reserve.md): Replaced records kept an idle node refusing calls for lack of disk.
- [deal-commits-after-its-deadline](deal-commits-after-its-deadline.md): A deal committed with a leg that was prepared after the deadline.
- [deal-within-256-kib-is-refused](deal-within-256-kib-is-refused.md): A deal whose payloads had 256 KiB together was refused.
- [deals-count-on-no-route](deals-count-on-no-route.md): Deals counted on no route at their source.
- [deals-flood-their-second-leg](deals-flood-their-second-leg.md): Deals got no backpressure from their later legs.
- [default-archive-cannot-bring-back-a-lost-site](default-archive-cannot-bring-back-a-lost-site.md): An archive with the default settings could not bring back a lost site.
- [defer-drops-attachments](defer-drops-attachments.md): `Attach` with `Defer` dropped the attachments unseen.
- [deferred-constraint-fails-in-index-trigger](deferred-constraint-fails-in-index-trigger.md): A deferred constraint was checked at once in a trigger on the index.
- [deleted-index-forgets-archive](deleted-index-forgets-archive.md): Deleting the index made a node forget where its archive was.
- [deleted-indexes-believe-earlier-ledger](deleted-indexes-believe-earlier-ledger.md): Nodes with no index served another ledger's history.
- [deleted-indexes-stall-calls](deleted-indexes-stall-calls.md): Three nodes with no index waited for the dead fourth.
- [deleted-row-comes-back-as-a-stray](deleted-row-comes-back-as-a-stray.md): A row that was deleted as it ended came back as a stray.
- [deleted-table-goes-unnoticed](deleted-table-goes-unnoticed.md): A node went on confirming calls after one of its files was deleted.
- [deployed-services-are-open-to-every-member](deployed-services-are-open-to-every-member.md): Services on real hosts were open to every member.
- [disagreeing-validators-never-come-back](disagreeing-validators-never-come-back.md): After an even split, neither cure brought the ledger back.
- [disk-error-says-delete-last-signed](disk-error-says-delete-last-signed.md): A full disk had a validator advise deleting its record of votes.
- [disk-stall-rests-a-sound-service](disk-stall-rests-a-sound-service.md): A stall of the disk rested a sound service for good.
- [dismissal-ends-a-validator-that-keeps-its-seat](dismissal-ends-a-validator-that-keeps-its-seat.md): A dismissal ended a validator that keeps its seat.
- [distant-gateway-never-ends-a-listing](distant-gateway-never-ends-a-listing.md): Through a distant gateway, a listing never ended.
- [diverged-validators-all-say-delete](diverged-validators-all-say-delete.md): Every validator advised deleting its data.
- [doctor-blames-a-worker-after-a-large-call](doctor-blames-a-worker-after-a-large-call.md): `doctor` blamed a sound worker after a large call.
- [doctor-forgets-a-dead-worker](doctor-forgets-a-dead-worker.md): `doctor` forgot a dead worker between its calls.
- [doctor-hides-legs-of-a-gone-source](doctor-hides-legs-of-a-gone-source.md): `doctor` hid the legs of a source that was gone.
- [doctor-misleads-about-stores](doctor-misleads-about-stores.md): It advised a field that does not exist, and listed a hung bucket after the halt that it caused.
- [doctor-misses-a-dead-worker](doctor-misses-a-dead-worker.md): `doctor` missed a dead worker whose calls all expired.
- [doctor-misses-a-new-chain-id](doctor-misses-a-new-chain-id.md): After a new chain ID, each member's doctor pointed at the other.
- [doctor-misses-a-stuck-long-call-on-a-busy-pair](doctor-misses-a-stuck-long-call-on-a-busy-pair.md): `doctor` missed a stuck long call on a busy pair.
- [doctor-misses-a-stuck-long-call](doctor-misses-a-stuck-long-call.md): `doctor` missed a stuck long call.
- [doctor-misses-an-outvoted-validator](doctor-misses-an-outvoted-validator.md): `doctor` missed a validator that ran blocks wrongly.
- [doctor-misses-withheld-calls](doctor-misses-withheld-calls.md): `doctor` and `trace` did not name withheld calls.
- [doctor-takes-cancels-for-a-stall](doctor-takes-cancels-for-a-stall.md): `doctor` took a few cancels for a stall.
- [documents-are-judged-on-arrival](documents-are-judged-on-arrival.md): A call's documents were judged on its arrival, and the rest at its turn.
- [doubt-names-only-one-row](doubt-names-only-one-row.md): An operator who followed each doubt still paid twice.
- [drill-hides-the-real-history](drill-hides-the-real-history.md): Readers of the archive followed the wrong generation.
- [dropped-contract-skips-commit](dropped-contract-skips-commit.md): A contract that was away for a while missed its Commit, Abandon and Timer.
- [duplicate-is-proposed-in-every-block](duplicate-is-proposed-in-every-block.md): With the SDK's app-side mempool, a duplicate was in every block until it expired.
- [early-backup-hides-lost-payments](early-backup-hides-lost-payments.md): A backup from before the first start hid lost payments.
- [early-blocks-prove-nothing](early-blocks-prove-nothing.md): Blocks dated before the genesis time proved nothing.
- [early-record-shows-the-archive](early-record-shows-the-archive.md): A record of an early release showed anyone the archive's address.
- [early-streams-cut-a-gateway-off](early-streams-cut-a-gateway-off.md): Idle streams of early offers cut their gateway off.
- [eight-slow-callees-get-a-sound-one-refused](eight-slow-callees-get-a-sound-one-refused.md): Eight slow callees had their caller's calls to a sound service refused.
- [emptied-archive-goes-unnoticed](emptied-archive-goes-unnoticed.md): An emptied archive goes unnoticed.
- [empty-block-counts-as-crowded](empty-block-counts-as-crowded.md): A dead worker's call outlasted its limit after a block that was 1% full.
- [empty-fields-swell-a-full-nodes-answers](empty-fields-swell-a-full-nodes-answers.md): Empty fields swelled a full node's other answers.
- [empty-node-refuses-a-contract-that-became-a-module](empty-node-refuses-a-contract-that-became-a-module.md): An empty node refused to start once a module had replaced a native contract.
- [empty-node-refuses-the-current-contract](empty-node-refuses-the-current-contract.md): An empty node refused to start on the program that its ledger ran.
- [empty-nodes-undo-an-accepted-loss](empty-nodes-undo-an-accepted-loss.md): Empty nodes undid a loss that had been accepted.
- [empty-nodes-wait-for-each-other](empty-nodes-wait-for-each-other.md): Empty nodes waited for each other, and copied nothing.
- [empty-rehearsal-node-writes-its-lists](empty-rehearsal-node-writes-its-lists.md): A rehearsal's empty node wrote its lists to the real archive.
- [empty-validator-waits-for-its-archive](empty-validator-waits-for-its-archive.md): An empty validator and its siblings waited for each other.
- [ended-long-calls-stop-a-services-deals](ended-long-calls-stop-a-services-deals.md): Long calls that had ended held up their service's deals and timers.
- [ended-streams-swamp-their-gateway](ended-streams-swamp-their-gateway.md): Streams that came back together swamped their gateway.
- [endorsement-outlives-its-subject](endorsement-outlives-its-subject.md): An endorsement admitted a retired member, or a replaced record key.
- [erasure-beats-a-call-that-waits-for-room](erasure-beats-a-call-that-waits-for-room.md): An erasure fails a call that waits for room for the same document.
- [erasure-misses-a-document-with-no-head](erasure-misses-a-document-with-no-head.md): An erasure left the content of a document whose head was lost.
- [erasure-misses-parts-with-no-record](erasure-misses-parts-with-no-record.md): Open: an erasure misses parts that a backup has with no head and no record.
- [error-inside-a-200-passes-for-an-empty-listing](error-inside-a-200-passes-for-an-empty-listing.md): An error inside a 200 passed for an empty listing, so a recovery stopped nobody.
- [ever-slower-node-keeps-its-gateway](ever-slower-node-keeps-its-gateway.md): A node that answered ever later kept its gateway.
- [example-full-node-stays-behind](example-full-node-stays-behind.md): A full node of the example chain stayed behind on a busy machine.
- [exception-with-a-code-stalls-its-pair](exception-with-a-code-stalls-its-pair.md): An exception with a code of its own stalled its pair.
- [expiring-backlog-voids-every-pass](expiring-backlog-voids-every-pass.md): A worker that returned to an expiring backlog executed nothing.
- [export-hands-out-retired-validators](export-hands-out-retired-validators.md): `member export` handed out retired validators.
- [export-restart-expires-the-trust-root](export-restart-expires-the-trust-root.md): A Cosmos chain that restarted from an export rotated to an expired root.
- [export-restart-hides-calls-from-listings](export-restart-hides-calls-from-listings.md): After a Cosmos chain restarted from an export, listings by time left out calls.
- [failed-commit-oversells-stock](failed-commit-oversells-stock.md): A worker voted on after its Commit had failed, and sold one item twice.
- [failed-renewal-discards-good-credentials](failed-renewal-discards-good-credentials.md): An outage of the token service halted a ledger whose credentials were still good.
- [failed-rotation-leaves-its-keys](failed-rotation-leaves-its-keys.md): A rotation that was never sent left its new keys.
- [failed-sign-passes-for-a-signed-settlement](failed-sign-passes-for-a-signed-settlement.md): After a `settlement sign` that failed, `restore` said that one was signed.
- [failed-sync-in-consensus-files](failed-sync-in-consensus-files.md): After a failed sync, a start believed consensus files that were only in the cache.
- [failed-sync-then-restart-loses-ledger](failed-sync-then-restart-loses-ledger.md): One failed sync and a restart left a hole under confirmed blocks.
- [failing-pairs-take-all-of-three-connections](failing-pairs-take-all-of-three-connections.md): Failing pairs took all of three connections.
- [failover-with-a-call-in-flight-pays-twice](failover-with-a-call-in-flight-pays-twice.md): A failover with a call in flight paid twice.
- [failover-writes-outcomes-out-of-order](failover-writes-outcomes-out-of-order.md): After a failover, a pair's outcomes were written out of order.
- [false-blocks-outlive-a-copy-of-the-state](false-blocks-outlive-a-copy-of-the-state.md): A node kept its false blocks when it copied the true state.
- [false-copy-holds-up-a-cold-start](false-copy-holds-up-a-cold-start.md): One validator's false copy in the archive held up a cold start.
- [false-decision-passes-for-a-parent](false-decision-passes-for-a-parent.md): Another history's decision could pass for that of a node's last block.
- [false-history-ends-the-sound-nodes](false-history-ends-the-sound-nodes.md): One node with a false history ended all the sound ones.
- [false-history-erases-its-witnesses-proof](false-history-erases-its-witnesses-proof.md): A false history erased the proof against it.
- [false-historys-key-outlives-the-thaw](false-historys-key-outlives-the-thaw.md): A key that was made on a backup outranked the true ledger's.
- [false-node-keeps-three-from-starting](false-node-keeps-three-from-starting.md): One node with a false history kept three sound validators from starting.
- [false-node-stays-ready](false-node-stays-ready.md): A node that ran on with a false history stayed ready, and answered.
- [false-precommits-halt-the-true-history](false-precommits-halt-the-true-history.md): A node that returned with a false history's precommits halted the true one.
- [false-proof-crashes-the-adapters](false-proof-crashes-the-adapters.md): One false answer from a full node ended every adapter beside it.
- [faltering-ledger-is-refused-as-overload](faltering-ledger-is-refused-as-overload.md): A ledger that faltered for a few seconds was taken for overloaded.
- [far-votes-halt-the-ledger](far-votes-halt-the-ledger.md): A flood of one validator's votes halted or stalled its ledger.
- [faulty-relays-take-all-loans](faulty-relays-take-all-loans.md): Two faulty relays stopped all of a member's documents.
- [fetched-file-has-no-archive](fetched-file-has-no-archive.md): A fetched network file had no archive.
- [fetched-file-of-another-ledger-has-no-archive](fetched-file-of-another-ledger-has-no-archive.md): A node whose file was fetched from another ledger ran with no archive.
- [few-slow-sends-hold-up-ledger](few-slow-sends-hold-up-ledger.md): A few slow `Send` handlers were never limited.
- [files-validators-never-expire](files-validators-never-expire.md): A network file's validators never expire.
- [finishing-run-deletes-the-new-record-key](finishing-run-deletes-the-new-record-key.md): `member publish --new-key` lost the new key, or published a leaked one.
- [first-answer-outruns-the-dismissal](first-answer-outruns-the-dismissal.md): A near member's answer outran a far one's dismissal.
- [first-deal-loses-its-vote](first-deal-loses-its-vote.md): A route's first deal lost a leg's vote.
- [first-drawn-key-looks-up-ended-calls](first-drawn-key-looks-up-ended-calls.md): A PostgreSQL pair's first drawn key waited for a look-up of ended calls.
- [first-long-call-is-refused-for-good](first-long-call-is-refused-for-good.md): A long call to a silent peer was refused for good.
- [first-read-passes-over-a-slow-node](first-read-passes-over-a-slow-node.md): A client's first read could come from a liar and a node that was behind.
- [first-record-names-a-replaced-admin](first-record-names-a-replaced-admin.md): The first record that named admins could name a replaced one.
- [first-release-block-on-one-word](first-release-block-on-one-word.md): A last block of the first release was taken on one node's word.
- [folders-name-destroys-a-document](folders-name-destroys-a-document.md): Naming an upload's folder as an ID destroyed its document.
- [forged-rotation-seats-a-forger](forged-rotation-seats-a-forger.md): Retired keys forged a proof by forging a rotation first.
- [forgotten-call-is-never-found](forgotten-call-is-never-found.md): The search for a forgotten call began again at each look-up, and never ended.
- [forgotten-sessions-lock-out-a-ledger-that-is-ahead](forgotten-sessions-lock-out-a-ledger-that-is-ahead.md): A clock that was wrong for a day locked out every gateway and the admin.
- [former-archive-passes-for-the-present-one](former-archive-passes-for-the-present-one.md): A former place of the archive passed for the present one.
- [former-pin-is-published-last](former-pin-is-published-last.md): A span's former manifest could be published after its new one.
- [former-validator-misses-its-checkpoint](former-validator-misses-its-checkpoint.md): A former validator said that a sound archive had lost its checkpoint.
- [founders-kit-starts-the-ledger-afresh](founders-kit-starts-the-ledger-afresh.md): A sole founder's kit started its ledger afresh.
- [fourth-broken-connection-stalls-a-call](fourth-broken-connection-stalls-a-call.md): Several broken connections stall a slow call.
- [free-handler-gets-long-runs](free-handler-gets-long-runs.md): A worker's handler with no cost for each run got long runs.
- [free-runs-keep-a-workers-runs-short](free-runs-keep-a-workers-runs-short.md): Runs that cost nothing kept a worker's others short.
- [full-disk-is-taken-for-damage](full-disk-is-taken-for-damage.md): A full disk was taken for a damaged table.
- [full-node-fills-its-adapters-memory](full-node-fills-its-adapters-memory.md): A full node filled its adapter's memory.
- [full-node-forges-state-after-an-export](full-node-forges-state-after-an-export.md): A full node could forge a Cosmos ledger's state after an export.
- [full-node-spends-its-adapters-coins](full-node-spends-its-adapters-coins.md): An adapter took the price of a byte on its full node's word, and only once.
- [full-node-with-two-names-counts-twice](full-node-with-two-names-counts-twice.md): A full node with two names counted twice for a trust root.
- [full-share-refuses-cancels](full-share-refuses-cancels.md): A service whose calls filled its share could not vote, cancel or withdraw.
- [gateway-answers-from-a-block-that-it-has-not-noted](gateway-answers-from-a-block-that-it-has-not-noted.md): A gateway answered from blocks of which it was no witness.
- [gateway-does-not-learn-that-the-set-shrank](gateway-does-not-learn-that-the-set-shrank.md): A gateway does not learn that its ledger has fewer validators.
- [gateway-hangs-at-its-start](gateway-hangs-at-its-start.md): A gateway whose nodes left during its start waited for them in silence.
- [gateway-misses-its-only-nodes-new-key](gateway-misses-its-only-nodes-new-key.md): A gateway that missed its only node's new key reaches nothing.
- [gateway-refuses-calls-after-one-slow-check](gateway-refuses-calls-after-one-slow-check.md): A gateway refused calls after a moment's trouble.
- [gateway-restart-stalls-completions](gateway-restart-stalls-completions.md): A gateway's restart stalled a batch of completions.
- [gateway-with-a-hung-disk-keeps-its-workers](gateway-with-a-hung-disk-keeps-its-workers.md): A gateway with a hung disk kept its workers.
- [gateways-window-shrinks-on-a-slow-way](gateways-window-shrinks-on-a-slow-way.md): A gateway's window shrank to a trickle while its ledger had room.
- [gone-leg-keeps-a-deal-open](gone-leg-keeps-a-deal-open.md): A leg that was gone kept its deal open for good.
- [grown-set-supplies-false-state](grown-set-supplies-false-state.md): Three nodes could supply a false state if the set grew unknown to the network file.
- [handlers-and-queries-that-never-return](handlers-and-queries-that-never-return.md): Contract code that hangs or overflows its stack could not be stopped.
- [handlers-calls-become-strays](handlers-calls-become-strays.md): Handlers' calls became strays.
- [handlers-deals-never-fit-an-empty-route](handlers-deals-never-fit-an-empty-route.md): A handler's deals never fitted an empty route.
- [handlers-overfill-a-block](handlers-overfill-a-block.md): Handlers' writes and fan-out did not count toward a block.
- [handlers-that-send-one-call-deadlock](handlers-that-send-one-call-deadlock.md): Handlers that sent one call each still deadlocked after an outage.
- [handlers-wait-for-each-others-long-places](handlers-wait-for-each-others-long-places.md): Two ledgers' handlers waited for each other's long places.
- [held-call-outlasts-a-failover](held-call-outlasts-a-failover.md): A trigger paid twice when its first call was held up through a failover.
- [held-call-passes-for-a-halt](held-call-passes-for-a-halt.md): A held call made its ledger look halted.
- [held-deals-outlast-their-keys](held-deals-outlast-their-keys.md): Calls that waited behind deals outlasted their keys.
- [held-delivery-crowds-every-block](held-delivery-crowds-every-block.md): A dead peer's held call had other peers' calls refused.
- [held-object-stops-later-erasures](held-object-stops-later-erasures.md): One held object stopped all later erasures.
- [held-pairs-starve-healthy-pair](held-pairs-starve-healthy-pair.md): Held pairs used up a slow service's runs.
- [held-pairs-take-all-handler-gas](held-pairs-take-all-handler-gas.md): On a Cosmos chain, the retries of held pairs took all of a block's gas.
- [history-is-served-with-a-former-root](history-is-served-with-a-former-root.md): A node that copied the state could serve its block with a former trust root.
- [hole-fails-later-listings](hole-fails-later-listings.md): A hole failed listings that began long after it.
- [hole-replaces-a-sound-block](hole-replaces-a-sound-block.md): A hole took the place of a sound block.
- [honest-newcomer-is-frozen-by-stale-terms](honest-newcomer-is-frozen-by-stale-terms.md): An edit of `terms` had an honest newcomer frozen.
- [https-proxy-takes-an-adapters-link](https-proxy-takes-an-adapters-link.md): An adapter sent its gRPC link to the buckets' proxy.
- [hung-archive-blocks-start](hung-archive-blocks-start.md): A hung archive directory kept nodes from stopping and starting.
- [hung-archive-stops-live-calls](hung-archive-stops-live-calls.md): Reads of a hung archive directory used up a node's requests.
- [hung-archive-takes-a-tokens-reads](hung-archive-takes-a-tokens-reads.md): A hung archive took all of a token's turns to read.
- [hung-copy-comes-back-with-no-free-hand](hung-copy-comes-back-with-no-free-hand.md): A hung copy came back to its crew with no free hand.
- [hung-copy-shuts-out-its-standby](hung-copy-shuts-out-its-standby.md): A hung copy's heartbeats kept its standby from every call.
- [hung-copy-that-inherits-a-call-keeps-its-pairs](hung-copy-that-inherits-a-call-keeps-its-pairs.md): A hung copy that inherited a call kept its pairs.
- [hung-heir-keeps-its-pairs](hung-heir-keeps-its-pairs.md): A copy that hung on an inherited call kept its pairs.
- [hung-lane-holds-up-a-sound-lane](hung-lane-holds-up-a-sound-lane.md): A hung lane held up a sound one at the source.
- [hung-large-write-goes-unnoticed](hung-large-write-goes-unnoticed.md): A disk that hung during a large block went unnoticed.
- [hung-member-stops-others-documents](hung-member-stops-others-documents.md): One member that hung stopped documents between two others.
- [hung-offers-hold-up-another-ledger](hung-offers-hold-up-another-ledger.md): One ledger's hung offers took all of a connector's connections.
- [hung-offers-take-every-connection](hung-offers-take-every-connection.md): Offers that hung took every connection of the webhook connector.
- [hung-pairs-roll-back-a-sound-pairs-call](hung-pairs-roll-back-a-sound-pairs-call.md): Pairs that hung rolled back a sound pair's call.
- [hung-peer-is-waited-for-at-every-step](hung-peer-is-waited-for-at-every-step.md): One hung validator stopped a ledger for over a minute.
- [hung-standby-holds-its-pair-until-the-deadline](hung-standby-holds-its-pair-until-the-deadline.md): A call that hung at a standby never stalled, and a standby that waited was taken for absent.
- [hung-write-holds-the-archiver](hung-write-holds-the-archiver.md): A write to an archive directory could hang for good.
- [idle-chain-ignores-its-upgrade](idle-chain-ignores-its-upgrade.md): An idle Cosmos chain ignored its upgrade.
- [idle-clients-key-is-refused-by-a-ledger-that-is-ahead](idle-clients-key-is-refused-by-a-ledger-that-is-ahead.md): A ledger that was ahead refused an idle client's own key.
- [idle-connections-keep-validators-apart](idle-connections-keep-validators-apart.md): Idle connections to the consensus port halted a ledger at its next restarts.
- [idle-ledger-believes-a-brief-clock-jump](idle-ledger-believes-a-brief-clock-jump.md): An idle simulated ledger believed a brief jump of its clock.
- [idle-ledger-mends-its-archive-late](idle-ledger-mends-its-archive-late.md): An idle ledger mended its archive up to ten minutes late.
- [idle-ledger-never-takes-its-upgrade](idle-ledger-never-takes-its-upgrade.md): An idle simulated ledger never took its upgrade.
- [idle-ledger-raises-no-alert](idle-ledger-raises-no-alert.md): An idle ledger raised no alert for a dead route or a hung timer.
- [idle-worker-is-refused-for-backpressure](idle-worker-is-refused-for-backpressure.md): An idle worker's calls were refused for backpressure.
- [info-time-falls-back-after-outage](info-time-falls-back-after-outage.md): After a pause, Info gave an old time, and a new dated key was forgotten.
- [init-on-hosts-makes-ledgers-with-no-bucket](init-on-hosts-makes-ledgers-with-no-bucket.md): `ferry init --hosts` made ledgers with no bucket, and said nothing.
- [inspection-reminds-too-early](inspection-reminds-too-early.md): The inspection example reminded too early.
- [interrupted-gateway-add-cannot-be-repeated](interrupted-gateway-add-cannot-be-repeated.md): An interrupted `gateway add` could not be repeated.
- [invented-callers-starve-a-worker](invented-callers-starve-a-worker.md): A peer took all of a worker's turns by inventing callers.
- [invented-services-blind-doctor](invented-services-blind-doctor.md): A peer's made-up services hid other peers' rollbacks.
- [invented-services-fill-the-catalog](invented-services-fill-the-catalog.md): Calls to invented services exhausted their destination's memory.
- [invocations-make-a-block-that-cannot-be-read-back](invocations-make-a-block-that-cannot-be-read-back.md): A block's copy could be written and never read.
- [invocations-overfill-a-block](invocations-overfill-a-block.md): Small invocations, or the end of an outage, made a block of any size.
- [json-offers-outgrow-grpc-limit](json-offers-outgrow-grpc-limit.md): Offers in JSON outgrew what a stock gRPC client accepts.
- [json-response-passes-its-limit](json-response-passes-its-limit.md): A response in JSON can pass 4 MiB.
- [junk-proposals-slow-the-ledger](junk-proposals-slow-the-ledger.md): A proposer's junk slowed its ledger for good.
- [just-copied-block-passes-for-a-rival](just-copied-block-passes-for-a-rival.md): A node took an old block that it had just copied for a second history.
- [keepers-proof-is-passed-over](keepers-proof-is-passed-over.md): A ledger in doubt passed over its keeper's proof, or replaced it.
- [start-replaces-the-keepers-proof](start-replaces-the-keepers-proof.md): A waiting start replaced its keeper's proof, and nine rotations hid it.
- [keeps-move-a-slow-call-until-it-stalls](keeps-move-a-slow-call-until-it-stalls.md): Kept lots passed a slow call from copy to copy until it stalled.
- [kept-pins-leave-a-gap](kept-pins-leave-a-gap.md): A node that kept only its pins did not take its blocks back.
- [keyless-client-holds-node-memory](keyless-client-holds-node-memory.md): A refused client held 32 MiB of a node on each connection.
- [keyless-client-locks-out-relays](keyless-client-locks-out-relays.md): A client with no key could take all of a node's connections.
- [keys-that-share-an-id-hide-each-other](keys-that-share-an-id-hide-each-other.md): A second key with no `--id` made the signer deny the first.
- [kill-ends-a-rest-and-halts-the-ledger](kill-ends-a-rest-and-halts-the-ledger.md): Killing a node ended a rest, and halted its ledger for two minutes.
- [killed-peer-forgets-later-blocks](killed-peer-forgets-later-blocks.md): A peer that had been killed said that it had seen no later block.
- [kit-leaves-out-an-added-relay](kit-leaves-out-an-added-relay.md): `ferry kit` passed over the key of a relay that the machine's records lacked.
- [lagging-gateway-hides-an-erasure](lagging-gateway-hides-an-erasure.md): A gateway that was behind could hide an erasure from the Go client.
- [lagging-gateway-keeps-its-streams](lagging-gateway-keeps-its-streams.md): A gateway that could not keep up held on to its workers and readers.
- [lagging-gateway-obeys-a-revoked-token](lagging-gateway-obeys-a-revoked-token.md): A gateway that lagged steadily obeyed a revoked token.
- [lagging-spare-keeps-ledger-halted](lagging-spare-keeps-ledger-halted.md): A spare that was behind kept three validators of four halted.
- [lanes-starve-a-worker](lanes-starve-a-worker.md): One caller's lanes starved a worker's other callers.
- [large-block-never-crosses-slow-link](large-block-never-crosses-slow-link.md): A node never caught up past a block that took over 40 s to cross.
- [large-call-never-crosses-a-very-slow-link](large-call-never-crosses-a-very-slow-link.md): A large call never crossed a very slow link.
- [large-certificates-exhaust-node-memory](large-certificates-exhaust-node-memory.md): A stranger's certificate took 10 MiB of a node for each idle connection.
- [large-log-stops-grpc-readers](large-log-stops-grpc-readers.md): A large log stopped gRPC readers for good.
- [large-manifest-cannot-be-read](large-manifest-cannot-be-read.md): A span's manifest of over 32 MiB was written, and then counted as damaged.
- [large-record-ends-state-sync](large-record-ends-state-sync.md): One large block could end a Cosmos chain's state sync for good.
- [large-result-holds-a-webhooks-pair](large-result-holds-a-webhooks-pair.md): An outcome that gets 413 holds up its pair. This is open.
- [large-result-never-crosses-an-apps-slow-link](large-result-never-crosses-an-apps-slow-link.md): Large results never crossed an app's slow link.
- [large-results-block-a-settlement](large-results-block-a-settlement.md): Large results kept a settlement from being drafted.
- [large-sets-do-not-start](large-sets-do-not-start.md): Two ledgers of 64 validators did not start on six cores.
- [large-settlement-cannot-be-repeated](large-settlement-cannot-be-repeated.md): A settlement of 3,900 committed deals or more could not be repeated.
- [large-token-passes-for-a-dead-gateway](large-token-passes-for-a-dead-gateway.md): A token of 22 KB made the command say that no gateway answers.
- [largest-block-halts-the-ledger-for-good](largest-block-halts-the-ledger-for-good.md): One padded block halted a ledger for good.
- [largest-writes-end-a-node](largest-writes-end-a-node.md): Handlers' largest writes took a node past the chart's memory.
- [late-approval-halts-the-ledger](late-approval-halts-the-ledger.md): A late approval halted the ledger.
- [late-approval-restores-a-replaced-relay-key](late-approval-restores-a-replaced-relay-key.md): A late approval brought back a relay's replaced key.
- [late-approval-restores-a-stolen-record-key](late-approval-restores-a-stolen-record-key.md): A late approval undid a later change.
- [late-archive-stops-nothing](late-archive-stops-nothing.md): A ledger wrote over the off-site copies of its lost blocks.
- [late-block-puts-the-gateways-clock-back](late-block-puts-the-gateways-clock-back.md): A block that was decided late put a gateway's clock back.
- [late-drop-calls-nothing-off](late-drop-calls-nothing-off.md): A drop that was approved too late reported success.
- [late-body-is-not-told-of-its-login](late-body-is-not-told-of-its-login.md): A batch that outlasted its login was answered as unknown.
- [late-document-is-barred](late-document-is-barred.md): A document that came as its call ended was uncharged, and later barred.
- [late-read-widens-the-margin](late-read-widens-the-margin.md): A late read had calls passed with no grounds.
- [late-word-splits-a-deal-with-two-gone-legs](late-word-splits-a-deal-with-two-gone-legs.md): A late word splits a deal that has lost two legs.
- [later-call-is-reserved-first](later-call-is-reserved-first.md): A later call was reserved before earlier ones.
- [later-result-takes-a-callbacks-room](later-result-takes-a-callbacks-room.md): A later result's document took the room that a Callback waited for.
- [leg-of-nearly-256-kib-is-refused](leg-of-nearly-256-kib-is-refused.md): A leg of nearly 256 KiB was refused.
- [legs-count-twice-as-unsettled](legs-count-twice-as-unsettled.md): `status` counted a leg twice until its receipt came.
- [liar-and-laggard-end-a-moved-history](liar-and-laggard-end-a-moved-history.md): A liar and a laggard could end the history at a new bucket.
- [liar-hides-last-block](liar-hides-last-block.md): A lying validator could hide the last block from a gateway that starts.
- [liar-keeps-a-skip-order](liar-keeps-a-skip-order.md): A faulty validator could use an order after the command said no.
- [liar-spoils-attestations-after-a-lost-rotation](liar-spoils-attestations-after-a-lost-rotation.md): After a lost rotation, one liar could give a new node bad attestations.
- [liars-legs-expire-deals-between-honest-ledgers](liars-legs-expire-deals-between-honest-ledgers.md): A liar's legs made deals between honest ledgers expire.
- [line-hides-the-ledgers-answer](line-hides-the-ledgers-answer.md): A call to a peer that was down and suspended got `BACKPRESSURE` for ever.
- [lines-with-deals-never-drain](lines-with-deals-never-drain.md): Lines that shared deals never drained.
- [listing-misses-settled-call](listing-misses-settled-call.md): After a failover, the Go client listed from before an outcome that it had returned.
- [listing-omits-a-deals-other-legs](listing-omits-a-deals-other-legs.md): A source's listing left out a deal's later legs.
- [listing-omits-call-that-lookup-showed-settled](listing-omits-call-that-lookup-showed-settled.md): A listing left out a call that the same gateway had shown as settled.
- [lock-without-its-prevotes](lock-without-its-prevotes.md): A lock came back without its prevotes.
- [locked-account-holds-up-other-pairs](locked-account-holds-up-other-pairs.md): A locked account held up pairs that did not need it.
- [locked-block-bars-a-lift](locked-block-bars-a-lift.md): A ledger that had stopped within a block could not upgrade offline.
- [locked-problem-stops-every-pair](locked-problem-stops-every-pair.md): A locked problem stopped the PostgreSQL connector.
- [locked-rows-take-every-connection](locked-rows-take-every-connection.md): Locked rows took every connection of the PostgreSQL connector.
- [log-reader-goes-away](log-reader-goes-away.md): A process died when its log's reader did.
- [logical-move-reorders-waiting-rows](logical-move-reorders-waiting-rows.md): A logical move reordered the rows that waited.
- [login-outlasts-what-signed-it](login-outlasts-what-signed-it.md): A login outlasted the authority or key that signed it.
- [lone-adapter-off-loopback](lone-adapter-off-loopback.md): A member could run on one adapter, and believed it.
- [lone-copy-after-a-keep-halts-the-ledger](lone-copy-after-a-keep-halts-the-ledger.md): A worker's vote halted its ledger for good.
- [lone-node-deletes-the-second-copy](lone-node-deletes-the-second-copy.md): A lone node deleted the second copy of its history.
- [lone-node-serves-false-history](lone-node-serves-false-history.md): A lone node with damaged pins served a false history.
- [long-blocks-make-the-client-resend](long-blocks-make-the-client-resend.md): Long blocks made the Go client resend.
- [long-call-past-its-limit-kills-the-ledger](long-call-past-its-limit-kills-the-ledger.md): A long call past its limit crashed every node of a ledger.
- [long-keys-save-two-calls-a-block](long-keys-save-two-calls-a-block.md): A Sender saved two calls a block if their keys were long.
- [long-listing-hides-the-last-blocks](long-listing-hides-the-last-blocks.md): A long listing hid the last blocks.
- [long-query-key-takes-down-adapters](long-query-key-takes-down-adapters.md): A query with a long name stopped every adapter of a Cosmos chain.
- [long-round-trip-keeps-runs-of-one](long-round-trip-keeps-runs-of-one.md): A handler with a long round trip got one offer at a time.
- [long-state-key-halts-the-chain](long-state-key-halts-the-chain.md): One call with a long name halted a Cosmos chain.
- [look-up-fails-while-nodes-differ-in-what-they-hold](look-up-fails-while-nodes-differ-in-what-they-hold.md): An old call could not be looked up while nodes differed in what they held.
- [look-ups-end-every-validator](look-ups-end-every-validator.md): One token's look-ups ended every validator.
- [lost-invoices-stop-the-service](lost-invoices-stop-the-service.md): Many lost rows with the app's keys stopped their service.
- [lost-pins-and-a-hole](lost-pins-and-a-hole.md): Without pins, a hole or a lost manifest stopped the way back through the archive.
- [lost-rotation-shuts-a-route](lost-rotation-shuts-a-route.md): A route stays shut if every copy of a rotation's block is lost.
- [lost-rows-entered-together-pay-twice](lost-rows-entered-together-pay-twice.md): Lost rows that were entered together paid twice.
- [lost-span-fails-todays-listing](lost-span-fails-todays-listing.md): One lost span made today's listing HISTORY_LOST.
- [lot-that-comes-back-times-a-void-run](lot-that-comes-back-times-a-void-run.md): A call whose lot leaves and comes back stalls while it waits.
- [low-disk-offers-peers-all-its-room](low-disk-offers-peers-all-its-room.md): A ledger that was short of disk still offered its peers all its room.
- [lying-source-strands-a-leg-after-another-ended](lying-source-strands-a-leg-after-another-ended.md): A deadline in a hundred years kept a leg prepared.
- [lying-spare-and-validator-halt-ledger](lying-spare-and-validator-halt-ledger.md): A lying spare took a validator's seat, and with one lying validator halted the ledger.
- [lying-spare-keeps-an-emptied-validator-out](lying-spare-keeps-an-emptied-validator-out.md): A spare's claim kept an emptied validator out.
- [made-key-reorders-a-sender-before-rules-4](made-key-reorders-a-sender-before-rules-4.md): A key that the client made could break a Sender's order before rules 4.
- [maintenance-page-passes-for-the-bucket](maintenance-page-passes-for-the-bucket.md): A proxy's page passed for an upload.
- [make-dist-fails-late](make-dist-fails-late.md): It built for five minutes, and then lacked the compiler for arm64.
- [manual-lets-a-rehearsal-reach-peers](manual-lets-a-rehearsal-reach-peers.md): The manual let a rehearsal reach the peers.
- [many-faulty-relays-keep-large-deliveries-out](many-faulty-relays-keep-large-deliveries-out.md): Over sixty faulty members could keep large deliveries from a node.
- [many-hung-members-stop-others-documents](many-hung-members-stop-others-documents.md): Several members that hung still stopped documents between others.
- [many-relays-exhaust-a-node-together](many-relays-exhaust-a-node-together.md): Many faulty relays together exhausted a node's memory.
- [many-slow-send-floods](many-slow-send-floods.md): Floods through many slow Send handlers crowded out a quiet one.
- [many-slow-sends-begin-together](many-slow-sends-begin-together.md): Many slow Send handlers that began together held up their ledger.
- [many-slow-services-hold-up-ledger](many-slow-services-hold-up-ledger.md): Sixty slow services each had a run in every block.
- [map-order-passes-tests](map-order-passes-tests.md): A contract that ranged over a map passed its tests.
- [mass-expiry-looks-like-an-unanswered-pair](mass-expiry-looks-like-an-unanswered-pair.md): A mass expiry looked like an unanswered pair.
- [member-added-by-file-is-no-witness](member-added-by-file-is-no-witness.md): `member add` made a newcomer the only witness.
- [member-publishes-in-every-block](member-publishes-in-every-block.md): A member could rewrite every peer's registry in every block.
- [members-answers-exhaust-admins-memory](members-answers-exhaust-admins-memory.md): Another member's nodes took an admin's command to gigabytes.
- [members-handovers-exhaust-node-memory](members-handovers-exhaust-node-memory.md): Another member's lists of handovers took a node to gigabytes.
- [members-lists-swell-the-shelf](members-lists-swell-the-shelf.md): One member's lists swelled an object of the archive.
- [members-rotation-shuts-a-newcomers-route](members-rotation-shuts-a-newcomers-route.md): A member's rotation before it admitted a newcomer shut that route.
- [misdated-copy-ends-restarted-validators](misdated-copy-ends-restarted-validators.md): One validator's misdated copies ended a restarted node.
- [missed-key-spreads-slowly](missed-key-spreads-slowly.md): A relay that missed a change of key spread it slowly.
- [mistakes-break-json-and-exit-codes](mistakes-break-json-and-exit-codes.md): Some mistakes on the command line broke the rules for scripts.
- [mistyped-from-block-is-kept-for-good](mistyped-from-block-is-kept-for-good.md): A mistyped first block was kept for good.
- [mistyped-key-locks-the-only-admin-out](mistyped-key-locks-the-only-admin-out.md): A mistyped key locked the only admin out.
- [mistyped-service-stops-the-apps-inserts](mistyped-service-stops-the-apps-inserts.md): A mistyped service stopped the app's inserts.
- [module-hash-depends-on-the-checkout](module-hash-depends-on-the-checkout.md): A module's hash depended on where Ferry was checked out, and a vendored contract did not build.
- [module-traps-after-any-timer](module-traps-after-any-timer.md): A Go module trapped at a collection after any timer.
- [modules-compute-wrongly](modules-compute-wrongly.md): Modules computed wrong numbers, and halted ledgers.
- [move-drops-recoverable-objects](move-drops-recoverable-objects.md): A move was declared over though an object was missing.
- [move-ends-a-cold-starts-wait](move-ends-a-cold-starts-wait.md): A move to an empty bucket ended a cold start's wait.
- [move-ends-off-site-blocks](move-ends-off-site-blocks.md): A move of the archive ended off-site blocks.
- [move-from-an-archive-that-is-gone](move-from-an-archive-that-is-gone.md): A move from an archive that was gone never ended.
- [move-passes-over-bad-objects](move-passes-over-bad-objects.md): A move took a truncated object for a copy.
- [moved-call-keeps-only-the-rest-of-its-stall-limit](moved-call-keeps-only-the-rest-of-its-stall-limit.md): A slow call that moved to another copy had only the rest of its stall limit.
- [moved-data-is-not-durable](moved-data-is-not-durable.md): A node built on files that had not reached its disk.
- [moved-node-strands-its-gateway](moved-node-strands-its-gateway.md): Moving a ledger's only node stranded its gateways.
- [moved-witness-forgets-later-blocks](moved-witness-forgets-later-blocks.md): A ledger that moved forgot its peers' blocks.
- [narrow-link-stores-no-document](narrow-link-stores-no-document.md): Nothing was stored over a narrow link to the bucket.
- [narrowed-promises-had-no-steps](narrowed-promises-had-no-steps.md): 0.7.0 weakened promises without a word, and the manual contradicted itself.
- [network-file-takes-a-field-twice](network-file-takes-a-field-twice.md): The network file took a field twice.
- [new-call-overtakes-a-replayed-verdict](new-call-overtakes-a-replayed-verdict.md): A new call took the money of a verdict that was being replayed.
- [new-call-spends-a-lost-payment](new-call-spends-a-lost-payment.md): After a restore, a new call spent what a lost trigger had paid.
- [new-call-spends-what-a-lost-call-has-taken](new-call-spends-what-a-lost-call-has-taken.md): A replay ended with a call unbooked, and a new call spent its money.
- [new-chain-id-voids-proofs-of-outcomes](new-chain-id-voids-proofs-of-outcomes.md): A restart under a new chain ID voided the proofs of a Cosmos chain's outcomes.
- [new-work-spends-what-the-books-lack](new-work-spends-what-the-books-lack.md): After a PostgreSQL restore, new work spent what the books lacked.
- [new-connector-waits-beside-old-gateways](new-connector-waits-beside-old-gateways.md): A new PostgreSQL connector waits beside old gateways or nodes.
- [new-disks-forget-an-order](new-disks-forget-an-order.md): A member that replaced its disks forgot another ledger's order.
- [new-disks-forget-the-former-archive](new-disks-forget-the-former-archive.md): New disks forgot the archive's former place.
- [new-network-file-lacks-the-new-gateway](new-network-file-lacks-the-new-gateway.md): The "new network file" lacked the new gateway.
- [new-network-repeats-webhook-ids](new-network-repeats-webhook-ids.md): A new network repeated a pilot's webhook IDs.
- [new-node-key-and-no-index-lose-history](new-node-key-and-no-index-lose-history.md): Deleting the index lost the keys of archived blocks.
- [new-proofs-need-old-objects](new-proofs-need-old-objects.md): The proof of a new call failed when the archive had lost an old rotation.
- [newcomer-by-files-has-other-fingerprints](newcomer-by-files-has-other-fingerprints.md): A newcomer that joined by files showed another fingerprint.
- [newcomer-has-other-fingerprints](newcomer-has-other-fingerprints.md): A newcomer showed other fingerprints than the founders.
- [newcomer-on-a-retired-members-address-is-refused](newcomer-on-a-retired-members-address-is-refused.md): A newcomer could join where nobody could approve it.
- [newcomer-shifts-a-founders-phase](newcomer-shifts-a-founders-phase.md): A newcomer shifted a founder's phase.
- [newcomers-call-waits-for-its-spares](newcomers-call-waits-for-its-spares.md): A newcomer's call waited for its spares.
- [newcomers-rotation-shuts-its-route](newcomers-rotation-shuts-its-route.md): A newcomer's rotation before its admission shut its route.
- [nine-missed-rotations-shut-a-route](nine-missed-rotations-shut-a-route.md): Nine missed rotations each way shut a route.
- [node-beside-the-fourth-release-advises-a-restore](node-beside-the-fourth-release-advises-a-restore.md): A node beside the fourth release waited for ever, and advised a restore.
- [node-from-another-ledgers-file-never-joins](node-from-another-ledgers-file-never-joins.md): A node that was made from another ledger's file never joined.
- [node-moves-halt-the-ledger-for-good](node-moves-halt-the-ledger-for-good.md): Two accepted moves halted a ledger beyond correction.
- [node-that-is-back-misses-a-move](node-that-is-back-misses-a-move.md): A node that came back during a move stayed on the old bucket for ten minutes.
- [node-that-missed-a-skip-rests-for-ever](node-that-missed-a-skip-rests-for-ever.md): A node that was down during a skip rested the service for ever.
- [node-that-missed-an-upgrade-crashes](node-that-missed-an-upgrade-crashes.md): A node that missed an upgrade crashed, in place of saying what to install.
- [node-without-a-seat-cannot-be-removed](node-without-a-seat-cannot-be-removed.md): A node that had lost its seat could not be removed.
- [node-without-a-store-never-follows](node-without-a-store-never-follows.md): A node with no store never followed a move.
- [nodes-can-open-the-admins-signer](nodes-can-open-the-admins-signer.md): Nodes could open the admins' signer.
- [nodes-keep-their-retired-keys](nodes-keep-their-retired-keys.md): Nodes kept their retired keys.
- [notarys-salts-are-public](notarys-salts-are-public.md): The example notary's salts were constants.
- [note-that-nobody-can-overrule](note-that-nobody-can-overrule.md): A faulty validator left a dismissal that no operator could overrule.
- [old-apps-cannot-read-the-new-network-file](old-apps-cannot-read-the-new-network-file.md): An app of the fourth release could not read a later network file.
- [old-binary-undoes-a-move](old-binary-undoes-a-move.md): Release 0.7.0 undid a move of the bucket.
- [old-calls-wait-for-validators-that-have-left](old-calls-wait-for-validators-that-have-left.md): Old calls wait for validators that have left.
- [old-gateway-fails-unnamed](old-gateway-fails-unnamed.md): A gateway that was left out of an upgrade failed requests, and nothing named it.
- [old-kits-halt-beside-one-disk](old-kits-halt-beside-one-disk.md): Kits from before a move halt a ledger that has one disk left.
- [old-large-record-still-ends-state-sync](old-large-record-still-ends-state-sync.md): A large record from before rules 4 still ended state sync.
- [old-objects-counted-as-archived](old-objects-counted-as-archived.md): The manual's sign to delete the old archive came too early.
- [old-outage-holds-a-prompt-pair](old-outage-holds-a-prompt-pair.md): A pair that was late long ago was held for another's sake.
- [old-reads-fail-during-a-move](old-reads-fail-during-a-move.md): Old reads failed for as long as the archive moved.
- [old-signer-splits-deals](old-signer-splits-deals.md): The last release signed settlements from rules 6, and split deals.
- [old-stray-holds-a-plain-restart](old-stray-holds-a-plain-restart.md): An old stray made a plain restart wait for its backlog.
- [old-survivor-cannot-settle](old-survivor-cannot-settle.md): A survivor on 0.7.0 could not settle with a ledger under rules 8 if a result had a document.
- [old-watermark-waits-for-every-peer](old-watermark-waits-for-every-peer.md): A ledger whose watermarks alone went back waited for every peer.
- [older-backup-brings-erased-content-back](older-backup-brings-erased-content-back.md): A backup from 0.7.0 brought erased content back for a day.
- [older-spooled-request-overtakes-a-replay](older-spooled-request-overtakes-a-replay.md): A request that the fifth release had spooled overtook a replay.
- [older-store-is-unreadable-after-the-upgrade](older-store-is-unreadable-after-the-upgrade.md): Some directories of 0.7.0 could not be read after the upgrade.
- [older-workers-were-taken-to-await-void-runs](older-workers-were-taken-to-await-void-runs.md): Workers of the last release were taken to wait for void runs.
- [one-503-shuts-a-pair-out](one-503-shuts-a-pair-out.md): One 503 shut a pair out while other pairs' offers hung.
- [one-admin-spreads-an-unapproved-record](one-admin-spreads-an-unapproved-record.md): One admin could give peers a record that was never approved.
- [one-apps-reads-stop-every-app](one-apps-reads-stop-every-app.md): One app's look-ups or reads of pairs stopped every app at its gateway.
- [one-asking-node-stops-ledger](one-asking-node-stops-ledger.md): One node stopped its ledger by asking for an old block.
- [one-call-halts-every-pair-of-its-destination](one-call-halts-every-pair-of-its-destination.md): One call whose handler hung stopped every pair of its ledger.
- [one-call-strands-receipts-on-a-nearly-full-disk](one-call-strands-receipts-on-a-nearly-full-disk.md): One call held up the receipts behind it on a nearly full disk.
- [one-copy-holds-up-every-cold-start](one-copy-holds-up-every-cold-start.md): One false copy in the archive held up every cold start.
- [one-dead-connection-stops-a-copys-pairs](one-dead-connection-stops-a-copys-pairs.md): One dead connection stopped a copy's pairs.
- [one-endorsers-new-key-holds-up-the-others](one-endorsers-new-key-holds-up-the-others.md): One endorser's new key held up the others' endorsements.
- [one-false-claim-halts-a-restored-ledger](one-false-claim-halts-a-restored-ledger.md): One false claim halted a restored ledger.
- [one-full-node-supplies-the-root](one-full-node-supplies-the-root.md): `ferry cosmos root` believed the first adapter's full node.
- [one-gate-passes-for-a-quorum](one-gate-passes-for-a-quorum.md): One gate of a restored ledger passed for a quorum.
- [one-gateways-clock-sweeps-fresh-uploads](one-gateways-clock-sweeps-fresh-uploads.md): One gateway's wrong clock swept fresh uploads.
- [one-hung-node-delays-every-record](one-hung-node-delays-every-record.md): One hung node delayed every record.
- [one-ledgers-announcement-stops-all-routes](one-ledgers-announcement-stops-all-routes.md): One node's bad announcement stopped every route of its relays.
- [one-ledgers-echo-stops-adoption](one-ledgers-echo-stops-adoption.md): A third ledger's false echo stopped the adoption of healthy routes.
- [one-lost-block-ends-all-backups](one-lost-block-ends-all-backups.md): One lost block ended all backups.
- [one-node-backdates-the-gateways-clock](one-node-backdates-the-gateways-clock.md): One node put a gateway's clock back by a month.
- [one-node-chooses-the-call-to-skip](one-node-chooses-the-call-to-skip.md): One node chose the call that the admin skipped.
- [one-node-destroys-archived-history](one-node-destroys-archived-history.md): One faulty node could destroy the only copy of old blocks.
- [one-node-fills-a-gateways-memory](one-node-fills-a-gateways-memory.md): One node filled a gateway's memory with a false block.
- [one-node-hides-rollbacks](one-node-hides-rollbacks.md): One node could hide problems from `doctor`.
- [one-node-makes-skip-deny-a-skip](one-node-makes-skip-deny-a-skip.md): One node made `admin skip` deny a skip.
- [one-node-rewords-a-querys-refusal](one-node-rewords-a-querys-refusal.md): One node reworded a contract's refusal of a query.
- [one-node-swells-a-new-nodes-history](one-node-swells-a-new-nodes-history.md): One node swelled a new node's history.
- [one-nodes-junk-object-blocks-a-restore](one-nodes-junk-object-blocks-a-restore.md): One junk object made `restore` refuse, and an empty folder hid later blocks.
- [one-of-three-adapters-is-believed-about-records](one-of-three-adapters-is-believed-about-records.md): One adapter of three could replace its ledger's record.
- [one-pause-lets-silent-copies-keep-their-pairs](one-pause-lets-silent-copies-keep-their-pairs.md): After one pause, silent copies kept their pairs for as long.
- [one-peers-runaways-shut-others-out](one-peers-runaways-shut-others-out.md): One peer's runaways shut a module's other peers out.
- [one-proposer-ends-the-doubt](one-proposer-ends-the-doubt.md): One proposer could give an unheard peer's index again, and `proceed` on two nodes of four did not end the doubt.
- [one-query-ends-nodes](one-query-ends-nodes.md): One query ended two nodes, and halted its ledger.
- [one-services-legs-fail-the-whole-route](one-services-legs-fail-the-whole-route.md): One service's open legs failed every deal on the route.
- [one-sites-clock-halts-the-ledger](one-sites-clock-halts-the-ledger.md): Two wrong clocks of four halted a ledger, and nothing said so.
- [one-slow-call-takes-out-every-shared-copy](one-slow-call-takes-out-every-shared-copy.md): One slow call took out every shared copy in turn.
- [one-store-holds-up-the-others](one-store-holds-up-the-others.md): One faulty validator held up the others through its own bucket.
- [one-stuck-pair-holds-up-every-trigger](one-stuck-pair-holds-up-every-trigger.md): One stuck pair held up every trigger's call.
- [one-token-fills-its-gateway](one-token-fills-its-gateway.md): One token could fill its gateway's memory, its connections and its link.
- [one-validators-vote-time-spoils-proofs](one-validators-vote-time-spoils-proofs.md): One Cosmos validator's vote time spoiled every proof.
- [only-live-copy-is-not-heard](only-live-copy-is-not-heard.md): Calls stalled while the only live shared copy finished a long run.
- [open-pairs-omit-a-waiting-outcome](open-pairs-omit-a-waiting-outcome.md): `ListOpenPairs` left out a deal whose callback waited.
- [operators-files-are-not-synced](operators-files-are-not-synced.md): A settlement, an order or a proof could be lost after its command had ended.
- [order-of-settlements-decides-a-deal-under-rules-5](order-of-settlements-decides-a-deal-under-rules-5.md): Under rules 5, the order of settlements still decided a deal.
- [order-of-settlements-decides-a-deal](order-of-settlements-decides-a-deal.md): The order of two settlements decided a deal.
- [order-reaches-too-few-nodes](order-reaches-too-few-nodes.md): An order that reached one node could be crowded out.
- [ordinary-certificate-for-the-gateways-own-name](ordinary-certificate-for-the-gateways-own-name.md): A certificate for the gateway's own name was silently withheld.
- [outage-sheds-quiet-calls](outage-sheds-quiet-calls.md): A short outage had a quiet service refused as overload.
- [outage-stalls-a-call-that-was-answered](outage-stalls-a-call-that-was-answered.md): A ledger's outage stalled the calls of a sound worker.
- [outvoted-node-is-told-to-vouch](outvoted-node-is-told-to-vouch.md): A node that had run a block wrongly was told to vouch.
- [outvoted-validator-never-exits](outvoted-validator-never-exits.md): A validator that was outvoted late never exited.
- [overlapping-moves-both-succeed](overlapping-moves-both-succeed.md): Of two moves of the archive that overlapped, the last named a bucket that no node used.
- [overruled-dismissal-ends-every-warm-node](overruled-dismissal-ends-every-warm-node.md): A dismissal that was overruled ended every node that started warm.
- [overruled-order-bars-later-restores](overruled-order-bars-later-restores.md): An overruled order held up later restores.
- [overruled-order-holds-up-a-settlement](overruled-order-holds-up-a-settlement.md): An order that was given up made a settlement doubt a whole archive.
- [overruled-order-holds-up-a-settlement](overruled-order-holds-up-a-settlement.md): An overruled order makes a settlement doubt a whole archive.
- [overruled-order-hides-another](overruled-order-hides-another.md): An overruled order hid another from a node.
- [overruled-settlement-voids-the-next](overruled-settlement-voids-the-next.md): Overruling one settlement voided the next.
- [overruling-deafens-a-node-to-its-member](overruling-deafens-a-node-to-its-member.md): An overruling made a node deaf to all that its member showed.
- [overruling-lapses-when-a-node-is-replaced](overruling-lapses-when-a-node-is-replaced.md): An overruling lapsed when a node that had been told was replaced.
- [oversized-delivery-takes-the-true-ones-place](oversized-delivery-takes-the-true-ones-place.md): On a Cosmos chain, an oversized delivery kept the true one out of a block.
- [oversized-second-vote-overrides-first](oversized-second-vote-overrides-first.md): A second vote with an oversized result overrode the first.
- [own-buckets-hide-a-rival](own-buckets-hide-a-rival.md): With a bucket for each node, most nodes did not see a rival history.
- [own-keys-get-outcomes-in-any-order](own-keys-get-outcomes-in-any-order.md): After a restore, rows with the app's keys got their outcomes in any order.
- [own-spans-pass-for-the-archives-answer](own-spans-pass-for-the-archives-answer.md): A node's own spans passed for an empty archive's answer.
- [package-gives-away-any-directory](package-gives-away-any-directory.md): An upgrade of the package could give any directory to the user `ferry`.
- [pairs-pass-from-one-dead-copy-to-the-next](pairs-pass-from-one-dead-copy-to-the-next.md): Pairs passed from one dead copy to the next.
- [parallel-uploads-are-all-cut-as-stalled](parallel-uploads-are-all-cut-as-stalled.md): Uploads that shared a link were all cut as stalled.
- [parts-have-a-fixed-time](parts-have-a-fixed-time.md): A part had a fixed time, and a fixed wait, however well the link to the store was moving.
- [passed-over-payment-is-spent-again](passed-over-payment-is-spent-again.md): After `ferry.pass_over`, a new call could spend what the failing event had paid.
- [passing-a-document-on-rolls-the-call-back](passing-a-document-on-rolls-the-call-back.md): Passing on a result's document rolled the call back.
- [patience-never-comes-back](patience-never-comes-back.md): The Go client's patience never came back.
- [patrol-hides-stale-notes](patrol-hides-stale-notes.md): The patrol could hide that a node's notes were of another history.
- [paused-copy-keeps-its-connections](paused-copy-keeps-its-connections.md): A paused copy kept its connections.
- [paused-full-node-makes-query-blame-the-contract](paused-full-node-makes-query-blame-the-contract.md): A paused full node made Query blame the contract.
- [paused-gateway-destroys-an-older-gateways-transfer](paused-gateway-destroys-an-older-gateways-transfer.md): A paused gateway destroyed what a gateway of 0.7.0 had fetched.
- [paused-gateway-gives-an-index-again](paused-gateway-gives-an-index-again.md): After a snapshot, a paused gateway or a handler gave an index again.
- [paused-gateway-ignores-the-doubt](paused-gateway-ignores-the-doubt.md): A gateway that was paused across a boot calls an unheard peer.
- [paused-gateway-obeys-a-revoked-token](paused-gateway-obeys-a-revoked-token.md): A gateway that woke from a pause obeyed a revoked token.
- [paused-ledgers-silence-prompts](paused-ledgers-silence-prompts.md): With half the ledgers paused, a healthy route waited for a relay's turn.
- [paused-node-makes-query-blame-the-contract](paused-node-makes-query-blame-the-contract.md): A paused ledger made Query blame the contract.
- [peer-calls-gives-up-on-a-full-pair](peer-calls-gives-up-on-a-full-pair.md): `peer calls` gave up on a full pair.
- [peer-calls-lists-another-peers-legs](peer-calls-lists-another-peers-legs.md): The list of a peer's open calls named another peer's leg.
- [peer-defeats-its-own-suspension](peer-defeats-its-own-suspension.md): A peer could void its own suspension.
- [peer-never-asks-reseated-validators](peer-never-asks-reseated-validators.md): After a reseat, a peer's `verify` accepted a proof of the lost history.
- [peers-answers-fill-a-running-nodes-memory](peers-answers-fill-a-running-nodes-memory.md): A peer's answers filled a running node's memory.
- [peers-calls-fill-the-disk-past-its-reserve](peers-calls-fill-the-disk-past-its-reserve.md): A peer's calls filled a disk past its reserve.
- [peers-deadline-ties-up-the-postgres-connector](peers-deadline-ties-up-the-postgres-connector.md): A peer's deadline tied up the PostgreSQL connector.
- [peers-result-breaks-pg-dump](peers-result-breaks-pg-dump.md): A peer's JSON broke backups, and its errors halted the connector.
- [peers-rotations-slow-every-block](peers-rotations-slow-every-block.md): One peer's rotations slowed every block.
- [peers-small-transactions-shut-out-every-app](peers-small-transactions-shut-out-every-app.md): One peer's small transactions shut out every app and the admin.
- [peers-verify-lacks-moved-nodes](peers-verify-lacks-moved-nodes.md): A peer's `verify` refused a true proof after nodes had moved.
- [pending-calls-delay-timers](pending-calls-delay-timers.md): Many pending calls that ended together delayed their service's timers and deals.
- [pending-prints-no-json-object](pending-prints-no-json-object.md): `ferry pending --json` printed a list.
- [period-erases-a-results-document](period-erases-a-results-document.md): A period erased the document of a call that had just ended.
- [postgres-bank-mints-money-from-echo](postgres-bank-mints-money-from-echo.md): The example's bank made money from nothing.
- [postgres-test-server-takes-a-minute-to-start](postgres-test-server-takes-a-minute-to-start.md): A test's PostgreSQL server took a minute to start.
- [power-cut-during-a-move-halts-the-ledger](power-cut-during-a-move-halts-the-ledger.md): A power cut during a move halted the ledger for good.
- [power-loss-after-first-start-renames-the-network](power-loss-after-first-start-renames-the-network.md): A loss of power after the first start made a node refuse its network.
- [program-that-works-before-main-loses-its-queries](program-that-works-before-main-loses-its-queries.md): A program that did something before `node.Main` lost its queries.
- [proof-lacks-a-late-documents-salt](proof-lacks-a-late-documents-salt.md): A proof lacked the salt of a result's document that was on its way.
- [proof-of-an-ended-call-says-pending](proof-of-an-ended-call-says-pending.md): The proof of an ended call's verdict said pending.
- [proposer-passes-by-the-ration-of-records](proposer-passes-by-the-ration-of-records.md): A proposer could pass by the ration on members' records.
- [proxy-is-taken-for-its-gateway](proxy-is-taken-for-its-gateway.md): A client took a proxy's pings and its 404 for the gateway's.
- [pruning-spoils-the-latest-checkpoint](pruning-spoils-the-latest-checkpoint.md): Validators deleted copies that a restore insisted on.
- [publication-stops-the-install](publication-stops-the-install.md): A publication of all tables stopped the install.
- [publishing-after-the-upgrade-changes-a-fingerprint](publishing-after-the-upgrade-changes-a-fingerprint.md): A first record changed a member's fingerprint.
- [put-back-bucket-lacks-its-spans](put-back-bucket-lacks-its-spans.md): A bucket that was put back from a copy stayed without its spans for an hour.
- [put-back-ledger-denies-what-its-gateway-confirmed](put-back-ledger-denies-what-its-gateway-confirmed.md): A gateway denied calls that it had confirmed.
- [put-back-ledger-does-not-ask-a-retired-peer](put-back-ledger-does-not-ask-a-retired-peer.md): A ledger that was put back did not ask a peer that had retired.
- [put-back-ledger-forgets-a-member-added-by-file](put-back-ledger-forgets-a-member-added-by-file.md): A ledger that was put back passed over a member that it had added since.
- [put-back-ledger-ignores-archive](put-back-ledger-ignores-archive.md): A ledger that was put back went on although its archive had later blocks.
- [put-back-ledger-ignores-its-own-trace](put-back-ledger-ignores-its-own-trace.md): A ledger that was put back went on, though its machines remembered later blocks.
- [put-back-ledger-outruns-paused-peer](put-back-ledger-outruns-paused-peer.md): A ledger that was put back did not wait for a slow witness.
- [put-back-validator-ignores-running-spare](put-back-validator-ignores-running-spare.md): Validators that were put back signed a second history beside a running spare.
- [put-back-validator-never-catches-up](put-back-validator-never-catches-up.md): A validator that was put back to between two rotations never caught up.
- [python-caller-clears-by-anothers-call](python-caller-clears-by-anothers-call.md): The Python caller cleared a row by another's call.
- [python-caller-dies-on-an-outcome](python-caller-dies-on-an-outcome.md): A zero byte in any result stopped the Python caller for good.
- [python-worker-cannot-keep-up](python-worker-cannot-keep-up.md): The Python worker could not keep up with two calls a second.
- [quarantined-calls-shut-out-other-pairs](quarantined-calls-shut-out-other-pairs.md): The calls behind a quarantined one shut out the service's other pairs.
- [queries-of-one-service-stop-every-app](queries-of-one-service-stop-every-app.md): One service's queries filled a gateway's link to its ledger.
- [queries-wait-in-no-order](queries-wait-in-no-order.md): Queries waited in no order, and some were never served.
- [questions-swamp-a-thin-link](questions-swamp-a-thin-link.md): Questions to a source swamped a thin link.
- [queued-query-blames-the-network](queued-query-blames-the-network.md): A query that waited in vain was told that its ledger was out of reach.
- [quick-calls-make-a-worker-stall-slow-ones](quick-calls-make-a-worker-stall-slow-ones.md): One caller's quick calls made a Go worker stall another's slow ones.
- [quiet-route-keeps-old-key](quiet-route-keeps-old-key.md): A quiet route with no watchers kept a replaced key.
- [raised-accept-lets-stuck-callee-take-reserve](raised-accept-lets-stuck-callee-take-reserve.md): After a raise of the terms, one stuck callee took the reserve.
- [rare-call-is-refused-beside-many-floods](rare-call-is-refused-beside-many-floods.md): A service's only call was refused beside many floods.
- [read-as-root-locks-a-node-out](read-as-root-locks-a-node-out.md): A read as root locked a node out of its data.
- [read-gives-up-while-nodes-restart](read-gives-up-while-nodes-restart.md): `admin show` gave up at once while a ledger's nodes restarted.
- [reading-a-simulated-archive-panics](reading-a-simulated-archive-panics.md): `--from archive` panicked for a simulated ledger.
- [reads-of-a-millisecond-blame-the-contract](reads-of-a-millisecond-blame-the-contract.md): Reads of a millisecond were blamed on the Query handler.
- [rebuilt-node-cannot-return-to-its-bucket](rebuilt-node-cannot-return-to-its-bucket.md): A node from its kit never signed once off-site blocks were back.
- [record-hides-later-blocks-of-another-ledger](record-hides-later-blocks-of-another-ledger.md): One member's record hid a ledger's later blocks from it.
- [record-inflates-relay-memory](record-inflates-relay-memory.md): A member's nodes took other members' relays to gigabytes.
- [record-key-needs-no-approvals](record-key-needs-no-approvals.md): Approvals did not cover whoever had a member's record key.
- [record-renames-anothers-relay](record-renames-anothers-relay.md): A record could rename another member's relay, and so slow it.
- [record-takes-anothers-key-onto-its-account](record-takes-anothers-key-onto-its-account.md): A member's record took another's key onto its account.
- [reentered-key-jams-its-pair](reentered-key-jams-its-pair.md): A row that was entered again jammed its pair, or lost its follow-up payment.
- [refusals-outlast-deferred-calls](refusals-outlast-deferred-calls.md): Refusals outlast an overload of long calls.
- [refusals-that-hide-a-saved-call](refusals-that-hide-a-saved-call.md): Two causes that may hide a saved call were called refusals.
- [refused-announcement-keeps-out-the-sound-one](refused-announcement-keeps-out-the-sound-one.md): An announcement that blocks refuse kept out the sound one.
- [refused-call-commits-with-no-mismatch](refused-call-commits-with-no-mismatch.md): After a failover, a call that the app had refused committed with no mismatch.
- [refused-cancel-is-never-acked](refused-cancel-is-never-acked.md): A cancel that the peer's service refused was never acked.
- [refused-copy-drags-its-app-to-a-hung-gateway](refused-copy-drags-its-app-to-a-hung-gateway.md): A refused copy dragged its app to a hung gateway.
- [refused-erasure-takes-effect-later](refused-erasure-takes-effect-later.md): An erasure that was reported as refused took effect later.
- [refused-invoke-takes-effect](refused-invoke-takes-effect.md): An invocation that was reported as refused took effect.
- [refused-legs-count-as-cancelled](refused-legs-count-as-cancelled.md): Deferred legs that were refused counted as cancelled.
- [refused-login-is-not-renewed](refused-login-is-not-renewed.md): A client kept a token or certificate that its gateway had refused.
- [refused-skip-waives-callback-later](refused-skip-waives-callback-later.md): An order that was reported as refused waived a callback later.
- [refused-webhook-start-voids-live-votes](refused-webhook-start-voids-live-votes.md): A webhook's refused start voided a live copy's votes.
- [rehearsal-blames-the-bucket](rehearsal-blames-the-bucket.md): A rehearsal's second machine said that the real bucket lacked objects.
- [rehearsal-extends-the-real-backup](rehearsal-extends-the-real-backup.md): A rehearsal added its blocks to the real ledger's backup.
- [rehearsal-reaches-the-real-ledger](rehearsal-reaches-the-real-ledger.md): A rehearsal could write to the real bucket, and have a real peer execute its calls.
- [rehearsals-record-reaches-the-real-members](rehearsals-record-reaches-the-real-members.md): A rehearsal's record reached the real members.
- [rekey-keeps-a-key-in-a-file](rekey-keeps-a-key-in-a-file.md): `rekey` with a signer left the key in a file.
- [rehearsal-erases-the-real-documents](rehearsal-erases-the-real-documents.md): A rehearsal erased the real ledger's documents.
- [relay-alone-carries-no-old-call](relay-alone-carries-no-old-call.md): A relay alone did not always carry old calls.
- [relay-reads-exhaust-source-memory](relay-reads-exhaust-source-memory.md): A relay's unread requests took gigabytes of a node.
- [relay-remove-without-a-key-reports-success](relay-remove-without-a-key-reports-success.md): Commands with no admin key reported success.
- [relay-shuns-the-only-node-in-reach](relay-shuns-the-only-node-in-reach.md): A relay shunned the only node in reach.
- [relay-talks-peer-back-to-retired-key](relay-talks-peer-back-to-retired-key.md): A relay could talk a peer back to a retired encryption key.
- [relay-that-trickles-a-document-is-kept](relay-that-trickles-a-document-is-kept.md): A relay that trickled a document was never replaced.
- [relays-are-never-summoned-for-a-document](relays-are-never-summoned-for-a-document.md): Sound relays were never summoned for a document.
- [relays-shun-sound-adapters](relays-shun-sound-adapters.md): Relays shunned a Cosmos chain's sound adapters.
- [relays-swamp-ledgers-uplink-for-good](relays-swamp-ledgers-uplink-for-good.md): After a cut, relays filled a ledger's uplink with copies of one read.
- [remembered-start-outruns-a-paused-witness](remembered-start-outruns-a-paused-witness.md): A remembered start went on beside a paused witness.
- [removed-node-counts-as-a-witness](removed-node-counts-as-a-witness.md): A removed node counts as a witness until its reader hears of the removal.
- [removed-node-gets-new-key-from-spare](removed-node-gets-new-key-from-spare.md): A removed node got the ledger's new decryption key.
- [removed-validators-never-stand-down](removed-validators-never-stand-down.md): Validators that were replaced and removed never stood down.
- [renewed-root-voids-a-fingerprint](renewed-root-voids-a-fingerprint.md): A Cosmos chain's renewal voided the fingerprint that a newcomer was sent.
- [repeat-reports-a-change-that-has-lost-its-effect](repeat-reports-a-change-that-has-lost-its-effect.md): A repeated command reported a change that had lost its effect.
- [repeated-backup-fails-once-nodes-let-go](repeated-backup-fails-once-nodes-let-go.md): A backup could not be brought up to date once the nodes had let go of its last block.
- [repeated-member-add-revives-a-replaced-relay-key](repeated-member-add-revives-a-replaced-relay-key.md): Repeating `member add` registered a key that had been replaced.
- [repeated-removals-fail](repeated-removals-fail.md): Repeating a removal failed.
- [repeated-token-create-destroys-the-secret](repeated-token-create-destroys-the-secret.md): Repeating `token create` destroyed the secret, and said "already so".
- [replace-seats-a-retired-key](replace-seats-a-retired-key.md): `node add --replace` seated a retired key.
- [replaced-admin-key-starts-the-ledger-afresh](replaced-admin-key-starts-the-ledger-afresh.md): A replaced admin key could start an emptied ledger afresh.
- [replaced-bucket-leaves-a-block-without-margin](replaced-bucket-leaves-a-block-without-margin.md): After a bucket was replaced, the next lost one made the ledger unrestorable.
- [replaced-node-is-a-false-witness](replaced-node-is-a-false-witness.md): A replaced node answered as a witness, and took the front from its successor.
- [replaced-nodes-forget-a-rewritten-span](replaced-nodes-forget-a-rewritten-span.md): Replaced nodes forgot that a span had been written again.
- [replaced-nodes-go-back-to-former-archive](replaced-nodes-go-back-to-former-archive.md): New machines were given the archive's former place.
- [replaced-nodes-lose-what-the-archive-lost](replaced-nodes-lose-what-the-archive-lost.md): Replacing validators in turn lost blocks that the archive had lost.
- [replaced-validators-lock-other-admins-out](replaced-validators-lock-other-admins-out.md): Replacing validators locked the other admins out.
- [replacement-node-never-learns-of-the-archive](replacement-node-never-learns-of-the-archive.md): A replacement node never learned of the archive.
- [replay-forgets-that-a-call-was-long](replay-forgets-that-a-call-was-long.md): A replay forgot that a call was long.
- [replay-needs-every-unsent-row-denied](replay-needs-every-unsent-row-denied.md): A replay needed the ledger to deny every unsent row.
- [replay-runs-a-not-saved-trigger-after-its-rows-outcome](replay-runs-a-not-saved-trigger-after-its-rows-outcome.md): A replay ran a trigger on `not_saved` after the outcome of the row that it makes.
- [replay-runs-a-refused-rows-trigger-too-early](replay-runs-a-refused-rows-trigger-too-early.md): A replay ran a refused row's trigger earlier than it had run.
- [replay-runs-an-unsaved-rows-trigger-too-early](replay-runs-an-unsaved-rows-trigger-too-early.md): A replay ran an unsaved row's trigger too early.
- [replay-sticks-on-a-call-that-was-rolled-back](replay-sticks-on-a-call-that-was-rolled-back.md): A replay stuck on a call that had been rolled back.
- [replayed-precommits-hold-a-validator](replayed-precommits-hold-a-validator.md): After a power loss, three of four validators ran and made no block.
- [replayed-reserve-gives-another-result](replayed-reserve-gives-another-result.md): A replayed reservation booked another result than its caller was told.
- [reseat-after-a-power-cut-spoils-a-block](reseat-after-a-power-cut-spoils-a-block.md): A reseat after a power cut left a block that nothing would verify.
- [reseat-counts-a-void-signature](reseat-counts-a-void-signature.md): `admin reseat` counted a void signature.
- [reseat-fails-after-a-missed-rotation](reseat-fails-after-a-missed-rotation.md): No admin could write an order after a rotation that all had missed.
- [reseat-from-a-seatless-machine-never-starts](reseat-from-a-seatless-machine-never-starts.md): A reseat from a machine that gets no seat never started.
- [reseat-from-the-archive-fails-after-a-missed-rotation](reseat-from-the-archive-fails-after-a-missed-rotation.md): An admin that had missed a rotation could not reseat from the archive.
- [reseat-is-missing-from-the-admins-log](reseat-is-missing-from-the-admins-log.md): A reseat was missing from the admins' log.
- [reseat-on-the-founders-stops-every-route](reseat-on-the-founders-stops-every-route.md): A reseat on an earlier set of validators stopped every route.
- [reseat-overlooks-a-restarted-nodes-block](reseat-overlooks-a-restarted-nodes-block.md): `restore` overlooked a running node's last block.
- [reseat-passes-over-the-gateways-block](reseat-passes-over-the-gateways-block.md): A reseat passed over a block that only the gateway had seen.
- [reseated-ledger-takes-no-new-node](reseated-ledger-takes-no-new-node.md): After a reseat and a rotation, no node could copy the history.
- [reseated-peer-blocks-every-retirement](reseated-peer-blocks-every-retirement.md): A reseated peer blocked every retirement.
- [resend-after-a-failover-reorders-a-sender](resend-after-a-failover-reorders-a-sender.md): A resend after a failover broke a Sender's order under rules 3.
- [resent-document-runs-on-a-damaged-copy](resent-document-runs-on-a-damaged-copy.md): A document that was sent again was executed on a damaged copy.
- [reset-all-gives-a-call-a-random-key](reset-all-gives-a-call-a-random-key.md): An app's `RESET ALL` gave its call a random key.
- [reset-stalls-the-first-call-of-a-run](reset-stalls-the-first-call-of-a-run.md): One broken connection stalls the first call of a long run.
- [rest-halts-a-ledger-whose-peers-are-away](rest-halts-a-ledger-whose-peers-are-away.md): A rest halted a ledger for as long as its peers were away.
- [rest-outlasts-a-call-whose-delivery-was-lost](rest-outlasts-a-call-whose-delivery-was-lost.md): A rest outlasted a call whose delivery was lost.
- [rest-outlasts-its-call](rest-outlasts-its-call.md): A service went on resting after the hung handler's call had ended.
- [restart-ends-a-doubt](restart-ends-a-doubt.md): A restart or a rotation ended a cold start's doubt, and an executed call was denied.
- [restart-forgets-a-peers-lead](restart-forgets-a-peers-lead.md): A restart made a node forget that a peer's clock was ahead.
- [restart-forgets-proof-of-later-block](restart-forgets-proof-of-later-block.md): A restart made nodes forget that they had been shown a later block.
- [restart-spends-the-vouch-of-a-restored-node](restart-spends-the-vouch-of-a-restored-node.md): A restored node that restarted lost its vouch.
- [restart-with-one-down-silences-ledger](restart-with-one-down-silences-ledger.md): A node that had answered with a gap waited again after each restart.
- [restarted-gateway-denies-call-behind-a-lagging-adapter](restarted-gateway-denies-call-behind-a-lagging-adapter.md): With two adapters, a restarted gateway denied a call that it had reported saved.
- [restarted-gateway-denies-saved-call](restarted-gateway-denies-saved-call.md): A restarted gateway denied a call that it had reported saved.
- [restarted-gateway-is-swamped-by-its-streams](restarted-gateway-is-swamped-by-its-streams.md): A restarted gateway was swamped by its streams.
- [restarted-nodes-hide-that-they-wait-for-the-archive](restarted-nodes-hide-that-they-wait-for-the-archive.md): Restarted nodes hid that they waited for the archive.
- [restarted-python-worker-is-called-stuck](restarted-python-worker-is-called-stuck.md): The Python example's worker was called stuck after a restart.
- [restarted-relay-loses-a-ledger-with-new-nodes](restarted-relay-loses-a-ledger-with-new-nodes.md): A restarted relay lost a ledger whose nodes had been replaced.
- [restarted-relay-reaches-nothing](restarted-relay-reaches-nothing.md): A restarted relay reached nothing once every node had moved.
- [restarts-keep-checkpoints-from-ever-running](restarts-keep-checkpoints-from-ever-running.md): A node that was often restarted never made a checkpoint.
- [restore-as-root-closes-the-data-directory](restore-as-root-closes-the-data-directory.md): A restore as root on a new machine locked the node out.
- [restore-as-root-locks-the-archive](restore-as-root-locks-the-archive.md): A restore as root left gates that the nodes could not open.
- [restore-believes-a-kept-off-site-setting](restore-believes-a-kept-off-site-setting.md): A restore believed a kept `off_site` setting.
- [restore-drops-a-block-with-one-copy](restore-drops-a-block-with-one-copy.md): `restore` dropped a last block of which one copy was left.
- [restore-fills-a-gap-from-one-copy](restore-fills-a-gap-from-one-copy.md): `restore` filled a gap from one copy at a time.
- [restore-forgets-a-doubt](restore-forgets-a-doubt.md): A restore forgot a cold start's doubt.
- [restore-from-a-backup-passes-a-lone-copy](restore-from-a-backup-passes-a-lone-copy.md): A restore from a backup passed over a lone copy of the next block.
- [restore-goes-by-the-kits-members](restore-goes-by-the-kits-members.md): A restore from an old kit dropped what it kept for newer members, and did not hear them.
- [restore-halts-on-a-precommitted-block](restore-halts-on-a-precommitted-block.md): A restored ledger waits for a block that a quorum had precommitted.
- [restore-heeds-a-disowned-block](restore-heeds-a-disowned-block.md): `restore` heeded a block that a vouch had disowned.
- [restore-ignores-a-former-bucket](restore-ignores-a-former-bucket.md): A restore ignored a bucket that the ledger had once left.
- [restore-ignores-the-trace](restore-ignores-the-trace.md): `ferry restore` took data that was older than its machine remembered.
- [restore-in-place-skips-verdicts](restore-in-place-skips-verdicts.md): A restore under a running connector skipped verdicts for good.
- [restore-into-a-new-database-sends-empty-calls](restore-into-a-new-database-sends-empty-calls.md): An outbox row with no call was sent as an empty call.
- [restore-lacks-an-attestation-after-a-catch-up](restore-lacks-an-attestation-after-a-catch-up.md): A restore cannot fill a gap from the log of a node that had just caught up.
- [restore-mends-nothing-in-the-last-file](restore-mends-nothing-in-the-last-file.md): `restore` mended nothing in the history's last file.
- [restore-misses-blocks-after-rotation](restore-misses-blocks-after-rotation.md): `restore` took old data that ended in a rotation.
- [restore-passes-over-unreadable-archive](restore-passes-over-unreadable-archive.md): One bad object hid a whole archive from `restore`.
- [restore-refuses-a-gap-that-other-nodes-have](restore-refuses-a-gap-that-other-nodes-have.md): `restore` refused data whose gap other nodes could fill.
- [restore-refuses-read-only-backup](restore-refuses-read-only-backup.md): `restore` wrote to its source, and refused one that was read-only.
- [restore-spreads-a-damaged-block](restore-spreads-a-damaged-block.md): `restore` gave one node's damage to all.
- [restore-takes-a-lone-copy-unchecked](restore-takes-a-lone-copy-unchecked.md): `restore --accept-loss` took a liar's lone copy without running it.
- [restore-takes-data-without-its-history](restore-takes-data-without-its-history.md): `restore` took data that lacked old blocks.
- [restore-takes-data-without-its-votes](restore-takes-data-without-its-votes.md): `restore` took data that could make no block.
- [restored-by-the-dba-locks-the-connector-out](restored-by-the-dba-locks-the-connector-out.md): An upgrade by the superuser locked the connector out.
- [restored-callers-call-is-never-offered](restored-callers-call-is-never-offered.md): A restored caller's call was never offered.
- [restored-database-pays-twice](restored-database-pays-twice.md): A restored database paid a fee twice.
- [restored-ledger-ignores-its-archive](restored-ledger-ignores-its-archive.md): After a restore, a start no longer saw the archive's later blocks.
- [restored-peer-ends-a-doubt](restored-peer-ends-a-doubt.md): a restored peer's word that it had taken more passed for a denial
- [restored-peer-vouches-for-other-segments](restored-peer-vouches-for-other-segments.md): A restored peer passed for heard once the ledger had made as many other segments.
- [restored-service-gets-offers-during-its-replay](restored-service-gets-offers-during-its-replay.md): A restored HTTP service got new offers during its replay.
- [restored-validator-votes-twice-under-rules-2](restored-validator-votes-twice-under-rules-2.md): Under rules 2, a validator that was put back voted twice.
- [restored-webhook-service-oversells-by-a-held-vote](restored-webhook-service-oversells-by-a-held-vote.md): A restored webhook service sold its stock twice.
- [results-documents-block-each-other](results-documents-block-each-other.md): Results' documents blocked each other, and swamped the gateway.
- [resume-strands-calls-to-a-retired-peer](resume-strands-calls-to-a-retired-peer.md): Resuming a suspended peer that had retired saved calls that never ended.
- [resumed-peer-is-never-asked](resumed-peer-is-never-asked.md): A peer that had been suspended was not asked whether it takes deals.
- [retire-overlooks-a-peer](retire-overlooks-a-peer.md): `member retire` overlooked a peer.
- [retire-waits-for-a-settled-member](retire-waits-for-a-settled-member.md): `member retire` waited for a settled member.
- [retired-key-stays-in-the-hsm](retired-key-stays-in-the-hsm.md): A retired key stayed in the HSM, and was reported as deleted.
- [retired-keys-on-disk](retired-keys-on-disk.md): `admin rotate` left the retired keys on disk.
- [retired-keys-redate-a-proof](retired-keys-redate-a-proof.md): Retired keys gave a true outcome a false time.
- [retired-keys-stay-after-a-passing-failure](retired-keys-stay-after-a-passing-failure.md): A node kept retired keys after a passing failure.
- [retired-name-is-given-to-another](retired-name-is-given-to-another.md): A retired member's name was given to another.
- [retirement-strands-a-locked-leg](retirement-strands-a-locked-leg.md): A retirement left another ledger's leg locked for good.
- [retirement-strands-its-own-leg](retirement-strands-its-own-leg.md): A member retired while its own leg was locked.
- [retiring-member-takes-a-results-document](retiring-member-takes-a-results-document.md): A member retired while its result's document was on its way.
- [retried-approve-trusts-retired-validators](retried-approve-trusts-retired-validators.md): A retried `member approve` trusted retired validators.
- [retried-deals-spin](retried-deals-spin.md): A Rollback that proposed its deal again ran in every block.
- [return-to-the-old-server-pays-twice](return-to-the-old-server-pays-twice.md): A return to the old server paid twice.
- [returning-node-opens-later-spans-to-a-removed-node](returning-node-opens-later-spans-to-a-removed-node.md): A node that was away gave a removed node the keys of later spans.
- [returning-node-waits-for-each-span](returning-node-waits-for-each-span.md): A node that returned waited for a hung archive once for each span.
- [reused-buffer-changes-a-votes-result](reused-buffer-changes-a-votes-result.md): A worker that reused a buffer could send one caller another's result.
- [reused-order-revives-given-up-calls](reused-order-revives-given-up-calls.md): An order that is used again revives calls that a vouch gave up.
- [reused-order-with-every-member-absent](reused-order-with-every-member-absent.md): With every member named as absent, an order could be used twice.
- [revoked-token-reads-with-a-late-body](revoked-token-reads-with-a-late-body.md): A revoked token could still read, if its request's body came late.
- [rival-block-lets-a-node-deny-a-call](rival-block-lets-a-node-deny-a-call.md): A node that had begun a rival block denied a saved call.
- [rolled-back-call-hides-its-documents](rolled-back-call-hides-its-documents.md): A rolled-back call left documents that nobody was told of.
- [rolled-back-long-call-keeps-its-writes](rolled-back-long-call-keeps-its-writes.md): A call or leg was rolled back, and its writes stayed.
- [rotate-returns-while-retired-keys-count](rotate-returns-while-retired-keys-count.md): `rotate` returned while the retired keys still counted.
- [rotation-in-an-outage-hides-later-blocks](rotation-in-an-outage-hides-later-blocks.md): A rotation during an archive's outage hid the later blocks.
- [rotation-loses-waitlisted-calls](rotation-loses-waitlisted-calls.md): A rotation or a suspension lost the waitlisted calls of a new route.
- [rotations-outgrow-small-terms](rotations-outgrow-small-terms.md): With many validators and small terms, the seventh rotation shut a route.
- [routers-404-keeps-a-gateway-down](routers-404-keeps-a-gateway-down.md): A gateway would not start while its issuer's router answered 404.
- [retried-order-vouches-for-new-calls](retried-order-vouches-for-new-calls.md): An order that was sent again let new calls pass the hold.
- [reused-key-hides-a-lost-call](reused-key-hides-a-lost-call.md): A new row with a lost call's key hid that call.
- [row-and-replay-wait-for-each-other](row-and-replay-wait-for-each-other.md): A cancelled row and a replay waited for each other.
- [row-that-reserve-makes-again-is-overtaken](row-that-reserve-makes-again-is-overtaken.md): A row that `reserve` made again had its outcome out of turn.
- [row-and-survey-wait-for-each-other](row-and-survey-wait-for-each-other.md): A trigger's row and the survey waited for each other.
- [row-behind-a-doubt-never-gets-its-outcome](row-behind-a-doubt-never-gets-its-outcome.md): A row behind a doubt never got the outcome of its call.
- [rows-cancelled-before-they-leave-are-executed](rows-cancelled-before-they-leave-are-executed.md): Rows that were cancelled before they left were executed.
- [rows-cancelled-in-an-outage-are-executed](rows-cancelled-in-an-outage-are-executed.md): Rows that were cancelled during an outage were executed.
- [run-of-legs-is-over-4-mib](run-of-legs-is-over-4-mib.md): A run of legs was too large for a gRPC client.
- [run-with-documents-is-over-4-mib](run-with-documents-is-over-4-mib.md): A run of offers with documents was over 4 MiB.
- [runbook-takes-reach-for-progress](runbook-takes-reach-for-progress.md): The runbook said that calls moved to a halted ledger.
- [running-gateway-exits-without-showing-its-block](running-gateway-exits-without-showing-its-block.md): A gateway's block stopped nothing, if it came too early or too late.
- [same-order-takes-longer-data](same-order-takes-longer-data.md): An order was carried out again on longer data.
- [same-order-takes-older-data](same-order-takes-older-data.md): An order was carried out again on older data.
- [seal-dated-ahead-turns-fresh](seal-dated-ahead-turns-fresh.md): A seal that was dated ahead turned fresh.
- [search-and-archiver-wait-for-each-other](search-and-archiver-wait-for-each-other.md): The search for a second copy and the archiver waited for each other.
- [search-path-sends-payments-to-other-books](search-path-sends-payments-to-other-books.md): A function's settings and role outlasted it.
- [second-adapter-locks-its-ledger](second-adapter-locks-its-ledger.md): A second adapter that was gone locked its ledger for good.
- [second-admin-half-removes-a-relay](second-admin-half-removes-a-relay.md): A second admin half removed a relay.
- [second-admins-reseat-never-starts](second-admins-reseat-never-starts.md): A reseat by an admin that had missed a rotation never started.
- [second-copy-stalls-calls-near-the-limit](second-copy-stalls-calls-near-the-limit.md): A second copy of a worker stalled calls that one copy answered in time.
- [second-copy-starves-a-slow-call-among-quick-ones](second-copy-starves-a-slow-call-among-quick-ones.md): Two copies that each take one call at a time stalled a slow call.
- [second-copy-starves-slow-calls](second-copy-starves-slow-calls.md): Two healthy copies of a worker voided each other's slow votes.
- [second-insert-of-a-statement-leaves-first](second-insert-of-a-statement-leaves-first.md): The second insert of a statement left first.
- [second-move-to-the-connector-pays-twice](second-move-to-the-connector-pays-twice.md): A second move to the connector paid twice.
- [second-release-node-panics-after-upgrade](second-release-node-panics-after-upgrade.md): A node of the second release crashed if it started after its ledger had left rules 2.
- [second-reseat-forgets-the-first](second-reseat-forgets-the-first.md): A second reseat dropped the calls confirmed after the first.
- [second-reseat-undoes-peer-trust](second-reseat-undoes-peer-trust.md): A second reseat led a peer back to the first one's validators.
- [second-restore-empties-the-first](second-restore-empties-the-first.md): A second `restore` deleted the first one's copy, and the first reported success.
- [second-restore-forgets-an-accepted-loss](second-restore-forgets-an-accepted-loss.md): A second restore forgot a loss that had been accepted.
- [second-restore-spares-the-first](second-restore-spares-the-first.md): A second restore of the same data began the same generation, and so stopped nobody.
- [second-rotation-spoils-the-bucket](second-rotation-spoils-the-bucket.md): `restore` refused a sound archive after two changes of validators.
- [second-settlement-needs-a-guess](second-settlement-needs-a-guess.md): After one settlement, the others needed `--roll-back-rest`.
- [sender-drops-a-calls-own-after](sender-drops-a-calls-own-after.md): A Sender dropped a call's own `After`.
- [sender-overruns-intake-rate](sender-overruns-intake-rate.md): A source sealed twelve times the intake rate.
- [sender-reorders-a-deals-later-legs](sender-reorders-a-deals-later-legs.md): A Sender let calls overtake a deal's later legs.
- [sender-resend-reorders-calls](sender-resend-reorders-calls.md): A key sent twice let a Sender's later calls overtake earlier ones.
- [settled-deal-never-gets-its-outcome](settled-deal-never-gets-its-outcome.md): A settlement with no copy aborted a deal that the gone ledger had committed.
- [settled-ledger-runs-its-mempool](settled-ledger-runs-its-mempool.md): A ledger that had been settled with ran what waited in its mempools.
- [settled-member-passes-for-active](settled-member-passes-for-active.md): A member that had been settled with still passed for active.
- [settled-member-returns-and-executes-refunded-calls](settled-member-returns-and-executes-refunded-calls.md): A ledger that had been settled with ran again.
- [settlement-drops-a-results-documents](settlement-drops-a-results-documents.md): A settlement dropped a result's documents.
- [settlement-cannot-read-an-older-archive](settlement-cannot-read-an-older-archive.md): An archive from before rules 5 passed for an empty one.
- [settlement-contradicts-a-receipt](settlement-contradicts-a-receipt.md): A settlement that contradicted a receipt was said to be applied.
- [settlement-ends-a-doubt](settlement-ends-a-doubt.md): A settlement ended a cold start's doubt.
- [settlement-heeds-an-abandoned-backup](settlement-heeds-an-abandoned-backup.md): A settlement took verdicts from an abandoned history.
- [settlement-is-read-otherwise-than-applied](settlement-is-read-otherwise-than-applied.md): A settlement's file could read otherwise than it acted.
- [settlement-is-signed-while-new-nodes-run](settlement-is-signed-while-new-nodes-run.md): A settlement was signed for a ledger that ran on new nodes.
- [settlement-leaves-calls-open](settlement-leaves-calls-open.md): `settlement apply` passed over a part with open calls.
- [settlement-leaves-withheld-calls-open](settlement-leaves-withheld-calls-open.md): A settlement left withheld calls without an outcome.
- [settlement-passes-over-a-given-bucket](settlement-passes-over-a-given-bucket.md): A settlement passed over a bucket that `admin archive` had given.
- [settlement-signs-the-survivors-outcome](settlement-signs-the-survivors-outcome.md): A settlement signed an outcome that the survivor had made up.
- [settlement-trusts-a-backup-that-is-known-to-be-stale](settlement-trusts-a-backup-that-is-known-to-be-stale.md): A settlement refunded a call that was newer than its copy.
- [seven-of-ten-validators-stay-halted](seven-of-ten-validators-stay-halted.md): Seven of ten validators ran, and the ledger stayed halted.
- [several-signers-lock-a-token](several-signers-lock-a-token.md): Several signers could lock a token together.
- [shards-starve-on-a-narrow-link](shards-starve-on-a-narrow-link.md): A large block never crossed a link to the bucket that had narrowed.
- [shared-full-node-supplies-a-root](shared-full-node-supplies-a-root.md): One full node counted as two for a trust root.
- [shared-keys-multiply-accounts](shared-keys-multiply-accounts.md): Seven members that shared keys had 127 accounts of a node's memory.
- [shared-reads-slow-a-lone-stream](shared-reads-slow-a-lone-stream.md): Shared reads kept a lone stream from catching up.
- [shipment-cleared-twice](shipment-cleared-twice.md): The trade example cleared a shipment twice.
- [short-disk-strands-a-long-call](short-disk-strands-a-long-call.md): A short disk left a long call overdue for good.
- [short-false-history-halts-the-true-one](short-false-history-halts-the-true-one.md): A false history of one or two blocks more halted the true one.
- [short-login-gets-no-answer](short-login-gets-no-answer.md): A login that lasted less than its ledger's finality got no answer.
- [shrunk-set-leaves-a-spare-uncounted](shrunk-set-leaves-a-spare-uncounted.md): After the set shrank, a validator and a spare could mislead a node or a reader.
- [siblings-copy-of-a-heavy-block-never-arrives](siblings-copy-of-a-heavy-block-never-arrives.md): A sibling's copy of a heavy block never arrived.
- [sign-takes-a-paused-node-for-gone](sign-takes-a-paused-node-for-gone.md): `settlement sign` took a paused node for gone.
- [signer-hangs-at-its-start](signer-hangs-at-its-start.md): A signer whose module hung in its login ignored signals for good.
- [signers-clock-ends-a-deadline](signers-clock-ends-a-deadline.md): One wrong clock let a settlement refund a call that was then executed.
- [signing-again-drops-committed-deals](signing-again-drops-committed-deals.md): Signing a settlement again dropped its committed deals.
- [silent-caller-delays-each-first-block](silent-caller-delays-each-first-block.md): A silent caller delayed the first block after each lull.
- [silent-copy-keeps-pairs-beside-a-benched-one](silent-copy-keeps-pairs-beside-a-benched-one.md): A silent copy kept its pairs beside one that sat out.
- [silent-keepers-leave-blocks-unwitnessed](silent-keepers-leave-blocks-unwitnessed.md): Silent keepers left blocks unwitnessed.
- [silent-peer-fails-a-handlers-long-call](silent-peer-fails-a-handlers-long-call.md): A silent peer failed a handler's long call for good.
- [silent-sibling-holds-up-a-copy](silent-sibling-holds-up-a-copy.md): A sibling that answered no request for blocks held up a node's catching up.
- [simulated-rotate-takes-a-key-that-nobody-holds](simulated-rotate-takes-a-key-that-nobody-holds.md): A simulated ledger rotated to a key that it did not hold.
- [simulation-reads-the-real-thread](simulation-reads-the-real-thread.md): A seed of the engine simulation did not always replay.
- [since-cannot-skip-a-lost-block-in-a-copy](since-cannot-skip-a-lost-block-in-a-copy.md): `calls --since --from` failed on a lost block before that time.
- [site-lost-during-a-move-of-the-archive](site-lost-during-a-move-of-the-archive.md): Neither place restored a ledger that was lost during a move of its archive.
- [skip-hits-the-call-that-took-its-number](skip-hits-the-call-that-took-its-number.md): A skip hit the call that had taken its number.
- [skip-is-accepted-after-handler-ran](skip-is-accepted-after-handler-ran.md): `admin skip` reported success for a handler that had run.
- [skip-of-a-rested-send-never-ends](skip-of-a-rested-send-never-ends.md): A skip of a rested Send said "not skipped yet" for ever.
- [skip-of-an-expired-leg-never-ends](skip-of-an-expired-leg-never-ends.md): The skip of an expired leg was "not skipped yet" for ever.
- [skip-reports-another-handler](skip-reports-another-handler.md): `admin skip` reported a handler that it had not skipped.
- [skip-with-a-high-height-is-denied](skip-with-a-high-height-is-denied.md): `admin skip` denied a skip whose order named too high a block.
- [slow-archive-fails-every-look-up](slow-archive-fails-every-look-up.md): An old look-up never succeeded if the archive took 3 s.
- [slow-bucket-lets-a-backup-replace-later-blocks](slow-bucket-lets-a-backup-replace-later-blocks.md): `restore` went on when the archive was slow.
- [slow-call-hands-every-pair-to-a-dead-copy](slow-call-hands-every-pair-to-a-dead-copy.md): One slow call handed every pair to a dead copy.
- [slow-callbacks-make-an-outage-an-overload](slow-callbacks-make-an-outage-an-overload.md): Slow callbacks make an outage pass for an overload.
- [slow-callee-is-throttled-without-load](slow-callee-is-throttled-without-load.md): A callee that only took longer had nearly all calls to its ledger refused, for good.
- [slow-directory-fills-with-parts](slow-directory-fills-with-parts.md): A slow archive directory took no span, and filled with copies of one part.
- [slow-disk-never-gets-level](slow-disk-never-gets-level.md): A node with a slow disk never got level.
- [slow-disk-never-lets-a-node-start](slow-disk-never-lets-a-node-start.md): A node on a slow disk never started after a burst.
- [slow-finality-leaves-a-worker-idle](slow-finality-leaves-a-worker-idle.md): Slow finality left a Go worker idle.
- [slow-finality-never-answers](slow-finality-never-answers.md): With finality over 30 s, no unary write was ever answered.
- [slow-finality-stalls-every-workers-call](slow-finality-stalls-every-workers-call.md): A finality over the stall limit stalled every worker's call.
- [slow-full-node-makes-query-blame-the-contract](slow-full-node-makes-query-blame-the-contract.md): A slow full node made Query blame the contract.
- [slow-link-makes-a-relay-hop-between-nodes](slow-link-makes-a-relay-hop-between-nodes.md): A slow link made a relay abandon a moving transfer again and again.
- [slow-member-delays-sound-pairs](slow-member-delays-sound-pairs.md): A slow member delayed every sparse call between two others.
- [slow-node-blames-others](slow-node-blames-others.md): A slow node blamed clocks and handlers, and suggested a restore.
- [slow-node-gives-a-worker-no-offers](slow-node-gives-a-worker-no-offers.md): A worker on a Cosmos chain got no offers after a burst or a restart.
- [slow-node-keeps-its-relays](slow-node-keeps-its-relays.md): Calls waited for one slow node of a hub.
- [slow-owner-keeps-a-backlog](slow-owner-keeps-a-backlog.md): A relay with a slow link kept a route that fell ever further behind.
- [slow-proxy-breaks-a-moving-link](slow-proxy-breaks-a-moving-link.md): A slow TCP proxy broke links that were moving.
- [slow-readers-stall-their-apps-worker](slow-readers-stall-their-apps-worker.md): An app's slow readers stalled its own worker.
- [slow-receiver-stops-its-senders-documents](slow-receiver-stops-its-senders-documents.md): A receiver that was slow or hung stopped its sender's documents to all others.
- [slow-send-flood-starves-a-quiet-service](slow-send-flood-starves-a-quiet-service.md): A flood through one slow Send handler starved another's.
- [slow-trial-is-never-judged](slow-trial-is-never-judged.md): A block with slow handlers was sometimes never judged.
- [lost-rounds-end-the-judging](lost-rounds-end-the-judging.md): Rounds that were lost for other reasons let slow handlers through.
- [slow-uplink-takes-out-every-shared-copy](slow-uplink-takes-out-every-shared-copy.md): A slow uplink took out every shared copy.
- [slow-validator-stays-behind](slow-validator-stays-behind.md): A validator that fell behind copied the whole state again and again.
- [slow-worker-gets-healthy-pair-refused](slow-worker-gets-healthy-pair-refused.md): One slow worker had its caller's calls to a sound service refused.
- [small-requests-decode-to-gigabytes](small-requests-decode-to-gigabytes.md): Small requests decoded to gigabytes.
- [snapshot-with-its-bucket-forgets-saved-calls](snapshot-with-its-bucket-forgets-saved-calls.md): A snapshot that took the bucket back too denied a saved call, and gave its index again.
- [sound-copy-hides-another-copys-trouble](sound-copy-hides-another-copys-trouble.md): A sound copy hid another copy's trouble.
- [sound-service-is-quarantined-for-another](sound-service-is-quarantined-for-another.md): A sound service was quarantined for another's fault.
- [spare-cannot-be-removed-while-a-validator-is-down](spare-cannot-be-removed-while-a-validator-is-down.md): A spare could not be removed while a validator was down.
- [spare-counts-in-a-move](spare-counts-in-a-move.md): A spare counted as a validator in a move of the bucket.
- [spare-given-a-key-votes-twice](spare-given-a-key-votes-twice.md): A running spare that was given a dead validator's key voted twice.
- [spare-looks-at-too-few-seats](spare-looks-at-too-few-seats.md): A spare looked for later blocks under too few seats.
- [spares-clock-halts-the-ledger](spares-clock-halts-the-ledger.md): A spare's wrong clock halted its ledger.
- [spares-overrule-a-dismissal](spares-overrule-a-dismissal.md): Two spares could overrule a dismissal.
- [spares-that-are-off-keep-a-validator-from-its-pins](spares-that-are-off-keep-a-validator-from-its-pins.md): With two spares off, three validators of four served no app.
- [sqlite-copies-cannot-start-together](sqlite-copies-cannot-start-together.md): Two copies of the SQLite example could not start together.
- [staging-deletes-the-off-site-blocks](staging-deletes-the-off-site-blocks.md): A network for tests deleted the real one's checkpoints.
- [stale-file-ends-off-site-blocks](stale-file-ends-off-site-blocks.md): A fetched or stale network file silently ended off-site blocks.
- [stale-index-hides-calls-after-a-rewind](stale-index-hides-calls-after-a-rewind.md): An adapter's index hid new calls after its chain went back.
- [standard-attachment-delays-erasures](standard-attachment-delays-erasures.md): A document in constant use kept others past their period.
- [standby-connection-skips-a-row](standby-connection-skips-a-row.md): A connection to a standby skipped a row.
- [standby-never-takes-over-from-expiring-calls](standby-never-takes-over-from-expiring-calls.md): A standby never took over while calls kept expiring.
- [standing-queue-is-never-limited](standing-queue-is-never-limited.md): An overloaded ledger whose queue could not grow was never limited.
- [starting-nodes-make-an-empty-bucket-a-witness](starting-nodes-make-an-empty-bucket-a-witness.md): Nodes that were still starting wrote a checkpoint to an empty bucket.
- [starved-machine-misjudges-handlers](starved-machine-misjudges-handlers.md): A busy machine made quick handlers slow, and let slow ones through.
- [starved-network-does-not-catch-up](starved-network-does-not-catch-up.md): A starved network was thought not to catch up.
- [state-copy-starts-over](state-copy-starts-over.md): A copy of the state began again whenever its node restarted.
- [state-is-replaced-before-anything-can-tell](state-is-replaced-before-anything-can-tell.md): A state was replaced before anything could tell whose history it was.
- [stopped-validator-takes-a-query-with-it](stopped-validator-takes-a-query-with-it.md): Stopping a validator had a harmless query refused for a minute.
- [store-outage-stalls-slow-votes](store-outage-stalls-slow-votes.md): While the store was down, a worker's slow votes on other pairs all stalled.
- [store-was-probed-only-once](store-was-probed-only-once.md): A store that stopped heeding conditions was never probed again.
- [stopped-validators-last-copy-spoils-the-bucket](stopped-validators-last-copy-spoils-the-bucket.md): The last copies of stopped validators passed for a second history.
- [stranger-keeps-member-fetch-out](stranger-keeps-member-fetch-out.md): A greedy stranger made `member fetch` fail now and then.
- [stranger-that-is-down-halts-a-rebooted-ledger](stranger-that-is-down-halts-a-rebooted-ledger.md): A stranger that was down halted a ledger that had booted.
- [stray-vote-spoils-a-batch](stray-vote-spoils-a-batch.md): One worker's stray vote failed other tokens' calls.
- [stream-spins-on-a-call-that-awaits-its-document](stream-spins-on-a-call-that-awaits-its-document.md): A stream read one pair without pause until a document came.
- [stream-with-a-new-token-is-cut](stream-with-a-new-token-is-cut.md): A stream with a valid token was cut as a stranger's.
- [strict-after-never-follows-a-first-call](strict-after-never-follows-a-first-call.md): A strict after never followed the first call of a chain.
- [stuck-callbacks-fill-the-reserve](stuck-callbacks-fill-the-reserve.md): Stuck callbacks, or many stuck callees, filled a route's reserve.
- [stuck-callee-fills-the-waitlist](stuck-callee-fills-the-waitlist.md): A stuck callee took the whole waitlist, and healthy pairs deadlocked.
- [stuck-driver-goes-unnoticed](stuck-driver-goes-unnoticed.md): Nothing watched the CometBFT engine's loop.
- [stuck-handler-ends-a-doubt](stuck-handler-ends-a-doubt.md): A handler that hung ended a cold start's doubt.
- [stuck-listener-stops-every-outcome](stuck-listener-stops-every-outcome.md): A stuck listener stopped every outcome.
- [stuck-send-with-nul-key-cannot-be-skipped](stuck-send-with-nul-key-cannot-be-skipped.md): A stuck `Send` whose key had a NUL could not be skipped.
- [surveying-relay-holds-off-prompts](surveying-relay-holds-off-prompts.md): A relay that only surveyed made a lone honest one wait 75 s.
- [survivor-signs-both-sides-of-a-settlement](survivor-signs-both-sides-of-a-settlement.md): `verify` said "by agreement" of a settlement that one side had signed alone.
- [survivor-tells-no-unlisted-node](survivor-tells-no-unlisted-node.md): A survivor showed no settlement to a node that its record lacked.
- [suspended-member-stays-in-doubt](suspended-member-stays-in-doubt.md): A peer that had suspended a member never answered its new nodes.
- [suspended-peers-held-pairs-hide-calls-from-a-worker](suspended-peers-held-pairs-hide-calls-from-a-worker.md): One peer's held pairs hid other calls from a worker.
- [suspension-bars-a-senders-later-keys](suspension-bars-a-senders-later-keys.md): A short suspension barred all of a Sender's later keys.
- [synchronous-failover-pays-twice](synchronous-failover-pays-twice.md): A row left before the synchronous standby had it.
- [tables-outgrow-the-descriptors](tables-outgrow-the-descriptors.md): A node could not start once its state had more files than it might open.
- [tests-fail-on-a-busy-machine](tests-fail-on-a-busy-machine.md): Tests failed on a busy machine.
- [tests-leave-traces-that-slow-every-start](tests-leave-traces-that-slow-every-start.md): Tests left traces that slowed every later start.
- [tests-pass-without-their-tools](tests-pass-without-their-tools.md): Tests passed in CI by skipping when their tool was missing.
- [tests-that-failed-now-and-then](tests-that-failed-now-and-then.md): Tests that failed now and then on a busy machine.
- [thaw-needs-the-archive](thaw-needs-the-archive.md): `thaw` failed once the archive could not give the block of the freeze.
- [thawed-peer-holds-the-mempools-lock](thawed-peer-holds-the-mempools-lock.md): A thawed peer's refused deliveries held the mempool's lock, and stayed in memory.
- [third-ledger-holds-up-outcomes](third-ledger-holds-up-outcomes.md): A third ledger could hold up a pair's outcomes.
- [three-lost-disks-halt-beside-a-whole-copy](three-lost-disks-halt-beside-a-whole-copy.md): Three lost disks halt a ledger beside a whole copy.
- [three-lost-legs-split-a-deal](three-lost-legs-split-a-deal.md): Wrong settlements split a deal that had lost three legs.
- [three-lying-spares-halt-the-ledger](three-lying-spares-halt-the-ledger.md): Three lying spares halted four sound validators.
- [three-of-ten-vouch-for-a-false-span](three-of-ten-vouch-for-a-false-span.md): Three nodes of ten could vouch for a false span, and two of five for a false state.
- [timer-is-dropped-without-a-trace](timer-is-dropped-without-a-trace.md): A timer whose handler failed was dropped without a trace.
- [timers-block-is-left-unwitnessed](timers-block-is-left-unwitnessed.md): A timer's block was left with no keeper.
- [token-outgrows-the-charts-memory](token-outgrows-the-charts-memory.md): A token within its limits ended a gateway at the chart's memory.
- [too-many-committed-deals-to-settle](too-many-committed-deals-to-settle.md): No settlement held over 3,897 committed deals.
- [too-many-services-halt-a-ledger](too-many-services-halt-a-ledger.md): At about 35,500 services, no node took any block.
- [trace-misses-the-end-of-a-long-call](trace-misses-the-end-of-a-long-call.md): A trace missed the ends of long calls and legs.
- [trace-says-a-gone-ledger-decided-a-call](trace-says-a-gone-ledger-decided-a-call.md): `trace` said that a gone ledger had decided a call.
- [trace-takes-a-mistyped-service-for-an-unsaved-call](trace-takes-a-mistyped-service-for-an-unsaved-call.md): `trace` took a mistyped service for an unsaved call.
- [transfer-with-no-head-is-barred](transfer-with-no-head-is-barred.md): A transfer whose gateway crashed between its last two writes was barred.
- [trickle-of-receipts-hides-a-stalled-route](trickle-of-receipts-hides-a-stalled-route.md): Receipts for old calls hid a route that nobody carried.
- [trigger-on-an-unsaved-row-is-replayed-late](trigger-on-an-unsaved-row-is-replayed-late.md): A trigger on a row that was not saved ran again only after the replay.
- [trigger-on-several-pairs-pays-twice](trigger-on-several-pairs-pays-twice.md): A trigger that waited for several pairs paid twice after a restore.
- [true-copy-with-no-summary-is-called-wrong](true-copy-with-no-summary-is-called-wrong.md): A true archived copy was called wrong because it had no summary.
- [true-data-makes-no-block](true-data-makes-no-block.md): A ledger whose true data was put back made no block.
- [trust-retired-takes-a-forgery](trust-retired-takes-a-forgery.md): `--trust-retired` took a forgery while the ledger was in reach.
- [twin-block-crashes-a-validator](twin-block-crashes-a-validator.md): A proposer could crash a validator with a twin of its block.
- [two-leg-deal-commits-and-leaves-its-source-in-doubt](two-leg-deal-commits-and-leaves-its-source-in-doubt.md): A deal of two legs leaves its source in doubt while one leg is silent.
- [two-messages-are-unavailable](two-messages-are-unavailable.md): A unary request with two messages was told to retry.
- [two-nodes-wait-for-each-others-attestation](two-nodes-wait-for-each-others-attestation.md): Two nodes waited for each other's attestation, for good.
- [two-senders-of-one-key](two-senders-of-one-key.md): A key that was sent elsewhere too broke a Sender's order.
- [two-short-outages-are-refused-as-overload](two-short-outages-are-refused-as-overload.md): Two short pauses of a ledger were taken for its peer's overload.
- [two-slow-ledgers-delay-takeover-elsewhere](two-slow-ledgers-delay-takeover-elsewhere.md): Two slow ledgers delayed a takeover on a healthy route by 20 s.
- [two-tests-of-rules-8-failed-now-and-then](two-tests-of-rules-8-failed-now-and-then.md): Two tests failed now and then.
- [two-wrong-settlements-split-a-deal](two-wrong-settlements-split-a-deal.md): Two wrong settlements split a deal.
- [unanswerable-reads-hold-their-turns](unanswerable-reads-hold-their-turns.md): After a cold start beside a dead peer, the PostgreSQL connector stood still.
- [unanswered-call-puts-off-a-takeover](unanswered-call-puts-off-a-takeover.md): A call that a worker left unanswered kept its standby from taking over.
- [unapplied-settlement-halts-a-ledger](unapplied-settlement-halts-a-ledger.md): A settlement that was never applied let one node halt a ledger.
- [unapproved-relay-removal-stops-calls](unapproved-relay-removal-stops-calls.md): A removal that was never approved stopped calls.
- [unchecked-seam-stops-live-calls](unchecked-seam-stops-live-calls.md): With the archive down, a validator that had caught up answered nobody.
- [uneven-calls-get-long-runs](uneven-calls-get-long-runs.md): Uneven calls earned a Go worker long runs.
- [unfinished-transfers-fill-the-store](unfinished-transfers-fill-the-store.md): Transfers that never finished filled the store, and barred their IDs.
- [unless-misses-a-key-of-rules-1](unless-misses-a-key-of-rules-1.md): `Call.Unless` missed a key that was used under rules 1.
- [unoffered-call-never-stalls](unoffered-call-never-stalls.md): A call with a document never stalled at a busy worker.
- [unproved-copy-is-called-lost](unproved-copy-is-called-lost.md): A block was called lost while its second copy awaited proof.
- [unread-refusals-exhaust-memory](unread-refusals-exhaust-memory.md): Refusals that nobody read took a node's or a gateway's memory.
- [unread-streams-keep-old-pushes](unread-streams-keep-old-pushes.md): Relays' unread streams could keep old pushes for good.
- [unreadable-key-file-keeps-gateways-out](unreadable-key-file-keeps-gateways-out.md): A key file that validators could not read kept every gateway from starting.
- [unreadable-token-file-is-passed-over](unreadable-token-file-is-passed-over.md): A renewed token file with the mode 644 left a program on its expired token.
- [unreleased-loan-bars-later-erasures](unreleased-loan-bars-later-erasures.md): One loan that was never released made every later result bar erasure for seven days.
- [unseated-validators-go-on-confirming-calls](unseated-validators-go-on-confirming-calls.md): Unseated validators came back, and confirmed calls.
- [unsent-row-costs-its-pair-its-turn](unsent-row-costs-its-pair-its-turn.md): A row that could not leave cost its pair its turn in a replay.
- [unused-order-holds-up-every-restart](unused-order-holds-up-every-restart.md): An unused order held up every restart.
- [unvouched-vote-ends-the-workers-stream](unvouched-vote-ends-the-workers-stream.md): A vote that the store could not vouch for ended its worker's stream.
- [up-restarts-a-removed-gateway](up-restarts-a-removed-gateway.md): `up` restarted a removed gateway for ever.
- [up-stops-the-ledger-after-a-relay-is-replaced](up-stops-the-ledger-after-a-relay-is-replaced.md): `up` stopped a healthy ledger for a relay that had been replaced.
- [upgrade-counts-spares-as-validators](upgrade-counts-spares-as-validators.md): `admin upgrade --without` counted spares as validators.
- [upgrade-during-a-rest-spoils-the-skip](upgrade-during-a-rest-spoils-the-skip.md): After an upgrade during a rest, `doctor` printed a skip that matched nothing.
- [upgrade-renews-a-stall-limit](upgrade-renews-a-stall-limit.md): The upgrade to rules 8 renewed the stall limit of each waiting call.
- [upgrade-says-already-so](upgrade-says-already-so.md): `admin upgrade` said "already so" of an upgrade that was only planned.
- [upgraded-connector-waits-for-its-backlog](upgraded-connector-waits-for-its-backlog.md): A connector that is upgraded before its gateway waits for its backlog.
- [upload-outlasts-its-token](upload-outlasts-its-token.md): An upload went on after its token was removed.
- [uploads-from-many-addresses-are-all-cut](uploads-from-many-addresses-are-all-cut.md): Uploads from many addresses were all cut at a narrow link.
- [validator-names-a-silent-node-as-holder](validator-names-a-silent-node-as-holder.md): A faulty validator could pass for a spare.
- [validator-that-missed-a-handover-stays-out](validator-that-missed-a-handover-stays-out.md): A validator that missed a handover stayed out.
- [validator-that-missed-a-replacement-halts-the-ledger](validator-that-missed-a-replacement-halts-the-ledger.md): A validator that had missed a replacement kept its ledger halted.
- [varying-round-trips-keep-runs-short](varying-round-trips-keep-runs-short.md): Round trips that vary kept a Go worker's runs short.
- [verdict-shows-an-empty-payload](verdict-shows-an-empty-payload.md): `verify` showed an empty payload that the proof did not hold.
- [verify-accepts-an-abandoned-history](verify-accepts-an-abandoned-history.md): With a flag, `verify` accepted a proof from an abandoned history.
- [verify-confirms-forged-time](verify-confirms-forged-time.md): `verify` printed a time that retired validators had forged.
- [verify-passes-over-its-settlement-file](verify-passes-over-its-settlement-file.md): `verify --settlement` passed with a file that did not exist.
- [verify-prints-another-ledgers-name](verify-prints-another-ledgers-name.md): One ledger's proof could be made to read as another's.
- [verify-proves-what-a-chain-gave-up](verify-proves-what-a-chain-gave-up.md): `verify` proved a call that its Cosmos chain had given up.
- [verify-trusts-retired-after-rotating-back](verify-trusts-retired-after-rotating-back.md): After a ledger rotated back to its first validators, `verify` believed the retired ones.
- [verify-trusts-retired-keys-at-a-peer](verify-trusts-retired-keys-at-a-peer.md): `verify` took a forgery by retired validators from anyone but their admin.
- [verify-vouches-for-another-key](verify-vouches-for-another-key.md): `verify --settlement` vouched for another call than the one that was signed for.
- [void-votes-hand-went-to-a-later-run](void-votes-hand-went-to-a-later-run.md): A void `Vote`'s hand went to a later run, and the call that had waited stalled.
- [void-votes-starve-sound-pairs](void-votes-starve-sound-pairs.md): Void votes starved a worker's sound pairs.
- [voided-signature-counts-again](voided-signature-counts-again.md): A void signature counted again.
- [vote-loses-its-result](vote-loses-its-result.md): A webhook's vote lost its result.
- [vote-on-its-way-frees-a-busy-hand](vote-on-its-way-frees-a-busy-hand.md): A call stalls behind one that an earlier vote has decided.
- [vouch-fails-on-a-ledger-that-is-ahead](vouch-fails-on-a-ledger-that-is-ahead.md): `ferry vouch` did nothing on a ledger whose block time was ahead.
- [vouch-gives-up-what-the-bucket-has](vouch-gives-up-what-the-bucket-has.md): `vouch` gave up saved calls that the bucket had, without a word.
- [wait-for-an-ack-stalls-a-workers-call](wait-for-an-ack-stalls-a-workers-call.md): A wait for an ack stalled calls that a worker was never offered.
- [waiting-gateway-exits-when-added](waiting-gateway-exits-when-added.md): A new gateway exited when it was added.
- [waiting-node-says-that-all-is-archived](waiting-node-says-that-all-is-archived.md): A waiting node reported no unarchived blocks.
- [waiting-proof-sends-the-client-back-to-a-hung-gateway](waiting-proof-sends-the-client-back-to-a-hung-gateway.md): A waiting proof sent the client back to a hung gateway.
- [waiting-row-withholds-earlier-outcomes](waiting-row-withholds-earlier-outcomes.md): A row that waited withheld the outcomes of earlier rows.
- [waiting-timers-starve-calls](waiting-timers-starve-calls.md): Timers and failing Commits took all of the handlers' time or gas.
- [waived-commit-is-proved-as-executed](waived-commit-is-proved-as-executed.md): Nothing showed that a Commit had been waived.
- [waived-rollback-leaves-its-service-resting](waived-rollback-leaves-its-service-resting.md): A service rested on after its deal's `Rollback` was waived.
- [waking-gateway-calls-an-extended-token-expired](waking-gateway-calls-an-extended-token-expired.md): A gateway that woke from a pause told streams that an extended token had expired.
- [wants-swamp-the-gateway](wants-swamp-the-gateway.md): Documents that never came swamped the gateway.
- [webhook-ignores-from-block-after-a-restore](webhook-ignores-from-block-after-a-restore.md): The webhook connector ignored an early block.
- [webhook-offers-cross-between-copies](webhook-offers-cross-between-copies.md): A webhook's offers came out of order when its pair changed copies.
- [webhook-replay-rolls-back-new-calls](webhook-replay-rolls-back-new-calls.md): A webhook's replay rolled back new calls.
- [webhook-trouble-outlasts-its-call](webhook-trouble-outlasts-its-call.md): An offer's trouble outlasted its call.
- [webhook-vote-with-a-further-field-stalls](webhook-vote-with-a-further-field-stalls.md): A vote with no result and a field of its own stalled its call.
- [webhook-without-its-file-misses-a-rollback](webhook-without-its-file-misses-a-rollback.md): A webhook connector without its file missed a rollback.
- [webhooks-keep-using-a-dead-connection](webhooks-keep-using-a-dead-connection.md): Webhooks kept using a dead connection.
- [withdraw-denies-an-invocation](withdraw-denies-an-invocation.md): `Withdraw` denied an invocation that had succeeded.
- [withdrawal-publishes-the-endorsement](withdrawal-publishes-the-endorsement.md): Withdrawing an endorsement published it.
- [withdrawal-waits-for-an-unrelated-peer](withdrawal-waits-for-an-unrelated-peer.md): A cancelled row stopped its pair while another peer was unheard.
- [withdrawn-endorsement-admits-a-newcomer](withdrawn-endorsement-admits-a-newcomer.md): A withdrawn endorsement admitted a newcomer.
- [withdrawn-retirement-retires-the-member](withdrawn-retirement-retires-the-member.md): A reader could retire a member with a withdrawn proposal.
- [withdrawn-rows-outcome-waits-for-earlier-rows](withdrawn-rows-outcome-waits-for-earlier-rows.md): A cancelled row's outcome waited behind earlier rows, and a replay put it at its withdrawal.
- [woken-gateway-offers-calls-to-a-revoked-token](woken-gateway-offers-calls-to-a-revoked-token.md): A gateway that woke from a pause offered new calls to a revoked token.
- [worker-counts-on-a-void-vote](worker-counts-on-a-void-vote.md): A worker's vote counted on a void one, and paid from a deposit that was rolled back.
- [worker-never-recovers-from-backlog](worker-never-recovers-from-backlog.md): A worker never recovered from a backlog on many lanes.
- [worker-whose-votes-come-late-is-taken-for-absent](worker-whose-votes-come-late-is-taken-for-absent.md): Calls stalled while their worker's void ballots were landing.
- [workers-streams-multiply-waiting-pairs](workers-streams-multiply-waiting-pairs.md): A token's streams of offers multiplied its service's waiting pairs.
- [wrapped-secret-is-refused](wrapped-secret-is-refused.md): A wrapped secret was refused.
- [wrong-clock-erases-kept-documents](wrong-clock-erases-kept-documents.md): A wrong clock erased documents, forgot keys and fired timers.
- [wrong-clock-offers-a-call-after-a-later-one](wrong-clock-offers-a-call-after-a-later-one.md): A clock that was put back had a call offered after a later one.
- [wrong-clock-reserves-a-call-twice](wrong-clock-reserves-a-call-twice.md): After a clock's jump, PostgreSQL released a sound call and reserved it again.
- [wrong-clock-stalls-a-workers-pair](wrong-clock-stalls-a-workers-pair.md): After a clock was ahead, a worker's pair stalled every call.
- [young-ledger-starts-again-from-nothing](young-ledger-starts-again-from-nothing.md): A young ledger started again from nothing.
- [late-failure-of-a-store-is-forgotten](late-failure-of-a-store-is-forgotten.md): Clients stayed with a gateway whose bucket of documents failed.
