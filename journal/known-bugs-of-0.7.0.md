# What became of the known bugs of 0.7.0

Models that wrote none of the code listed the faults that `d3d813ff` admits, and numbered them. Another model looked each one up in the journal, the tests and the [known issues](../docs/known-issues.md). It ran none of the bugs again, and undid no fix.

- **Narrowed** means that a part is fixed, or that it now takes more. The rest is said after it.
- **Proof** is an argument in the journal that no fix exists. **Attempt** is a fix that was built and not kept.
- **Untried** means that no fix was built since 0.7.0, though some were weighed on paper.
- What stays open is a known issue with a test that is expected to fail, unless its line says **no test**. Such a one is a known issue in plain type, or a part of one whose test shows another part.

| | Bug | State | Record |
|---|---|---|---|
| L1 | Validators that no stop has reached run on | Narrowed. Off loopback, rules 8 need a bucket. The rest has a proof. | [bound-fence](bound-fence.md#what-is-left-of-the-older-issues) |
| L2 | A ledger that is put back with its memory outruns its witness | Narrowed to ledgers with no bucket, with a proof | [bound-fence](bound-fence.md#what-is-left-of-the-older-issues) |
| L3 | A ledger runs after it was settled with | Narrowed, as L1 | [bound-fence](bound-fence.md#what-is-left-of-the-older-issues) |
| L4 | The bucket goes back with the disks | Narrowed. Rules 8 deny no call of a peer until that has answered. Rules 7 still can, and a restored peer on 0.7.0 may not tell. | [unheard-peers](unheard-peers.md) |
| L5 | A ledger with no off-site blocks is put back from a backup | Narrowed, as L2. The test has witnesses that went back too. | [bound-fence](bound-fence.md#what-is-left-of-the-older-issues) |
| L6 | A node starts beside a bare mount point | Narrowed to a node that has never seen its archive | [Entry](bugs/bare-mount-point-spoils-the-archive.md#at-a-start) |
| L7 | A lost or damaged document is vouched for | Narrowed to decay within ten minutes of a check. `ferry backup` still leaves the store out. | [Lost](bugs/call-is-saved-with-a-lost-document.md), [decayed](bugs/call-is-saved-with-a-decayed-document.md), [resent](bugs/resent-document-runs-on-a-damaged-copy.md) |
| L8 | A restored database's books differ from its ledger | Narrowed. No outcome is overtaken, and new work waits for the books. The app's own writers have a proof. | [books-that-differ](books-that-differ.md), [the writers](limits-of-a-replay.md#the-apps-own-writers) |
| L9 | Money is spent again after `ferry.pass_over` | Fixed | [Entry](bugs/passed-over-payment-is-spent-again.md) |
| L10 | A webhook's offers come out of order | Fixed for a paused or killed copy. A lost pass is fixed under rules 8 only. | [webhook-order](webhook-order.md) |
| L11 | A wrong clock has a call reserved twice | Fixed | [Entry](bugs/wrong-clock-reserves-a-call-twice.md) |
| L12 | Wrong settlements split a deal | Fixed under rules 8 only | [two-lost-legs](two-lost-legs.md) |
| L13 | Liars in a deal | Open. Legs that check no terms have a proof. For two liars a fix was modelled, and is untried. | [liars-in-a-deal](liars-in-a-deal.md) |
| L14 | A lone adapter is believed | Narrowed to loopback, and to the admin's commands | [Entry](bugs/lone-adapter-off-loopback.md) |
| L15 | `vouch` is silent about the archive's later blocks | Fixed | [Entry](bugs/vouch-gives-up-what-the-bucket-has.md) |
| L16 | A wrong flag loses calls | Narrowed, since no flag overrides what is in reach. The rest has a proof. The test is of `ferry proceed`. | [operators-words](operators-words.md#a-wrong-flag) |
| L17 | A reseat's order is crowded out | Narrowed to the loss of every restored machine | [Entry](bugs/order-reaches-too-few-nodes.md) |
| L18 | A default ledger has one disk, and an archive can lose its versions | Narrowed, since that is the default only on loopback. The second part is untried. | [bound-fence](bound-fence.md#what-is-left-of-the-older-issues) |
| S1 | Approvals do not cover the record key | Fixed under rules 8 only | [Entry](bugs/record-key-needs-no-approvals.md) |
| S2 | Retired keys mislead a reader that is cut off | Open, with a proof. The test is of the reader, and not of `--signatures-only`. | [holes-that-stay](holes-that-stay.md#retired-keys-mislead-a-reader-that-is-cut-off) |
| S3 | An erasure leaves bytes | Narrowed to a backup that has parts with no head and no record | [No head](bugs/erasure-misses-a-document-with-no-head.md), [a backup](bugs/backup-over-the-store-keeps-erased-documents.md), [the rest](bugs/erasure-misses-parts-with-no-record.md) |
| S4 | A peer ignores the offer of room | Open, with a proof | [accounts-of-memory](accounts-of-memory.md#a-peer-that-ignores-the-offer-of-room) |
| S5 | A copy of a signer's state signs twice | Open and untried | [holes-that-stay](holes-that-stay.md#a-copy-of-a-signers-state) |
| S6 | Memory that no bound covers | Narrowed. A ledger's gateways and admin are still trusted, with **no test**. | [accounts-of-memory](accounts-of-memory.md) |
| S7 | A relay brings back a key from rules 3 | Open, with a proof | [holes-that-stay](holes-that-stay.md#a-relay-brings-back-a-key-from-before-rules-4) |
| S8 | Many faulty members keep large deliveries out | Fixed | [Entry](bugs/many-faulty-relays-keep-large-deliveries-out.md) |
| S9 | An early record shows the archive | Fixed by `ferry admin upgrade` | [Entry](bugs/early-record-shows-the-archive.md) |
| S10 | No revocation lists, and some files are not encrypted | Open and untried, since each is a feature. Kits, backups and a transfer's key have **no test**. | [holes-that-stay](holes-that-stay.md#what-is-not-encrypted-or-checked) |
| H1 | One validator halts others that share its bucket | Open, with a proof | [shared-bucket](shared-bucket.md) |
| H2 | A contract that is not deterministic halts its ledger | Narrowed to a proposer on 0.7.0, a liar, or a quorum's result by chance | [comparing-results](comparing-results.md) |
| H3 | A hung handler holds up its service | Fixed under rules 8 only. Its ledger still stops for 10 s, with a proof. | [resting](resting.md#only-the-pair-under-rules-8) |
| H4 | All validators but one lose their disks | Narrowed to ledgers with no off-site blocks, and to kits from before a move | [Entry](bugs/three-lost-disks-halt-beside-a-whole-copy.md), [old kits](bugs/old-kits-halt-beside-one-disk.md) |
| H5 | A copy of the state does not resume | Fixed. A copy that outlasts the gap between two lost disks [still silences a ledger](audit.md#under-rules-8). | [Entry](bugs/copy-of-the-state-begins-again.md) |
| H6 | A rehearsal stops the real ledger | Fixed. A rehearsal borrows its key, and needs no `adopt`. | [rehearsals](rehearsals.md) |
| H7 | A false copy holds up a cold start | Narrowed to ledgers with no off-site blocks, with a proof | [Entry](bugs/false-copy-holds-up-a-cold-start.md) |
| H8 | A stranger holds up a cold start | Narrowed. Off loopback, rules 8 need a bucket, and such a start waits for no stranger. | [bound-fence](bound-fence.md#what-is-left-of-the-older-issues) |
| H9 | An unused order lets one validator halt its ledger | Open, with a proof | [Entry](bugs/unused-order-holds-up-every-restart.md#what-else-was-weighed) |
| H10 | A settlement that was never applied halts a ledger | Fixed | [Entry](bugs/unapplied-settlement-halts-a-ledger.md) |
| H11 | A locked block bars an offline upgrade | Narrowed to nodes that were killed, with a proof | [Entry](bugs/locked-block-bars-a-lift.md) |
| H12 | A query overflows its stack | Open, with an attempt and a proof | [Entry](bugs/handlers-and-queries-that-never-return.md#why-no-bound-exists-within-the-process) |
| H13 | A module is written to be slow | Open, with an attempt | [breaking-modules](breaking-modules.md#a-price-for-a-miss) |
| H14 | A node is killed beside a hung mount | Open, with an attempt | [hung-mounts](hung-mounts.md#a-table-of-its-own) |
| H15 | A third ledger that has left holds up outcomes | Narrowed. Under rules 8 only one that is retiring or has retired does. | [Entry](bugs/third-ledger-holds-up-outcomes.md) |
| H16 | A third ledger's full long window holds up outcomes | Fixed under rules 8 only | [Entry](bugs/third-ledger-holds-up-outcomes.md) |
| H17 | Handlers wait for each other's long places | Fixed under rules 8 only | [Entry](bugs/handlers-wait-for-each-others-long-places.md) |
| H18 | Triggers' calls wait for an unrelated ledger | Open, with a proof | [limits-of-a-replay](limits-of-a-replay.md#two-waits-that-stay) |
| H19 | One failing event stops a replay | Open, with a proof | [limits-of-a-replay](limits-of-a-replay.md#two-waits-that-stay) |
| H20 | A silent leg of two leaves its source in doubt | Open. A fix was modelled, and is untried. | [Entry](bugs/two-leg-deal-commits-and-leaves-its-source-in-doubt.md#a-second-attempt) |
| H21 | A 413, or a `Vote` that never returns, holds its pair | Narrowed. The `Vote` is fixed under rules 8, and the 413 is untried. | [`Vote`](bugs/cut-streams-keep-a-hung-call.md), [413](bugs/large-result-holds-a-webhooks-pair.md) |
| H22 | Nine missed rotations shut a route | Fixed | [Entry](bugs/nine-missed-rotations-shut-a-route.md) |
| H23 | A rotation before a newcomer's admission shuts its route | Narrowed. The newcomer's calls from before its rotation can wait. | [Entry](bugs/newcomers-rotation-shuts-its-route.md) |
| H24 | A relay alone carries no old call | Fixed, if it reaches over a third of the source's nodes. Fewer have a proof. | [Entry](bugs/relay-alone-carries-no-old-call.md) |
| H25 | Old calls wait for validators that have left | Fixed, unless only a relay reaches them | [Entry](bugs/old-calls-wait-for-validators-that-have-left.md) |
| H26 | Faulty relays keep the last sound one away | Open and untried | [Entry](bugs/surveying-relay-holds-off-prompts.md) |
| H27 | A large call never crosses a very slow link | Fixed, down to 4 KiB/s | [Entry](bugs/large-call-never-crosses-a-very-slow-link.md) |
| H28 | Two adapters are less available than one | Open, with a proof. Off loopback, gateways now refuse so few. | [Entry](bugs/adapter-keeps-its-key-in-force.md) |
| H29 | A false history freezes a mended peer again | Open, with an earlier attempt and a proof | [Entry](bugs/clock-jump-before-a-thaw-freezes-again.md) |
| H30 | Two endless queries stop the others | Open, with an attempt | [Entry](bugs/handlers-and-queries-that-never-return.md#a-second-attempt-a-signal-that-becomes-a-panic) |
| H31 | A gateway misses its only node's new key | Open and untried | [Entry](bugs/gateway-misses-its-only-nodes-new-key.md) |
| H32 | A lost block shuts a route, and a restarted relay reaches nothing | Open. A rotation's block has a proof. The relay is untried, as is an encryption key's block, which has **no test**. | [Block](bugs/lost-rotation-shuts-a-route.md), [relay](bugs/restarted-relay-reaches-nothing.md) |
| H33 | A Cosmos full node with one peer waits for ever | Open and untried, except in the example chain. The fault is in the peer's CometBFT. **No test** | [Entry](bugs/example-full-node-stays-behind.md#a-part-that-was-never-sent-again) |
| H34 | Liars trickle a document or a transfer, or make empty blocks | Narrowed. A relay that trickles is replaced. A proposer and a node are untried, with **no test**. | [Entry](bugs/relay-that-trickles-a-document-is-kept.md), [liars](liars.md) |
| P1 | Sound calls are refused for load | Narrowed. Calls wait unsaved. A starved network still refuses some, with **no test**. | [waiting-unsaved](waiting-unsaved.md#on-real-processes) |
| P2 | Calls stalled in a partition with workers | Untraced. Rules 8 changed [how a call stalls](who-times-a-call.md). | N99 in [admitted-bugs](admitted-bugs.md) |
| P3 | `instant` misses its target | Narrowed. A hub carries 40 MB/s, and the target is still missed. **No test** | [hub-at-full-size](hub-at-full-size.md) |
| P4 | The first seconds of a surge are saved | Narrowed to queues that nobody states | [waiting-unsaved](waiting-unsaved.md#still-open) |
| P5 | A starved gateway sheds any line, and a flood slows a hub's links | Narrowed. The first was gone before 0.7.0. The second still misses its target, with **no test**. | [waiting-unsaved](waiting-unsaved.md#traced) |
| P6 | Calls that multiply outgrow a waitlist | Open, with an earlier proof | [Entry](bugs/calls-that-call-back-deadlock-after-outage.md) |
| P7 | Stuck callees shut out an idle one | Open and untried | N75 in [admitted-bugs](admitted-bugs.md) |
| P8 | Calls near their deadline stall unoffered | Narrowed under rules 8, with two attempts at the rest | [giving-up](giving-up.md) |
| P9 | A document that never arrived is barred | Fixed. One that becomes whole as its call ends is fixed under rules 8 only. | [Unfinished](bugs/unfinished-transfers-fill-the-store.md), [late](bugs/late-document-is-barred.md) |
| P10 | Uploads from many addresses are all cut | Fixed | [Entry](bugs/uploads-from-many-addresses-are-all-cut.md) |
| P11 | A node that missed an order keeps a quarantine | Fixed | [Entry](bugs/node-that-missed-a-skip-rests-for-ever.md) |
| P12 | A wrong store of documents shows late | Fixed | [Entry](bugs/bare-mount-point-swallows-documents.md) |
| P13 | Other targets are missed | Narrowed. Restores are faster, and the other targets are still missed. **No test** | [quick-restores](quick-restores.md), [flat-profile](flat-profile.md) |
| P14 | Four nuisances of `doctor`, `--attach` and `restore` | Open and untried. That of hung signers has **no test**. | [new-operator](new-operator.md), [gray-shares](gray-shares.md) |
| P15 | A distant member delays a first call | Open and untried | [Entry](bugs/slow-member-delays-sound-pairs.md) |
| P16 | An open snapshot slows the connector | Open, with an attempt | [connectors](connectors.md#an-open-snapshot) |
| P17 | Standbys repeat large deliveries | Open, with earlier attempts | [slow-links](slow-links.md) |
| P18 | An overruled order holds up a settlement | Fixed | [Entry](bugs/overruled-order-holds-up-a-settlement.md) |
| P19 | An early member shows other fingerprints | Open and untried | [Entry](bugs/newcomer-has-other-fingerprints.md) |
| P20 | A Cosmos chain's fingerprint changes | Open, with an attempt | [cosmos-fingerprint](cosmos-fingerprint.md) |
| U1 | A replay stood still | Untraced. It did not repeat in 59 runs. | [untraced](untraced.md#the-replay-that-stood-still) |
| U2 | A gateway hung at its start | Fixed | [Entry](bugs/gateway-hangs-at-its-start.md) |
| U3 | A benchmark stopped settling after a burst | Untraced | [untraced](untraced.md#two-stops-that-a-second-look-did-not-explain) |
| U4 | A call after a node's removal, and a late timer | Untraced | [untraced](untraced.md#seen) |
| U5 | A held pair, a renewed stall limit and a full disk in the audit | Untraced. The first may have been its judge's mistake. | [audit](audit.md#under-rules-8) |
| U6 | Calls waited at a hub with a slow node | Fixed by its likely cause. The delay was not repeated at its full length. | [Entry](bugs/slow-node-keeps-its-relays.md) |
| U7 | Three leads from reading, on orders and `reserve` | Untraced | [untraced](untraced.md#read) |
| U8 | Runaway modules, a slow signer, and an idle member's cost | Untraced | [modules](modules.md), [signers](signers.md), [power-cut](power-cut.md) |
| U9 | A slow catch-up, three stalls, and a starved network | Untraced. A fault like the first [is fixed](bugs/slow-validator-stays-behind.md). | N98, N103 and N106 in [admitted-bugs](admitted-bugs.md) |
| T1 | A test of slow handlers failed under load | Fixed, in the product | [Entry](bugs/lost-rounds-end-the-judging.md) |
| T2 | Schedules of the audit failed | Narrowed. `--bad-disks` passed. `--aimed` failed twice, and passed at its third run. | [audit](audit.md#under-rules-8) |
| T3 | Two storms' checks were eased | Read again from their record, and left as they are | [eased-tests](eased-tests.md) |
| T4 | The testers' scripts have patched set-ups | Narrowed. H4's script is right, and five stay wrong. No second reader has read the set-ups of 0.7.0. | [fault-scripts](../experiments/fault-scripts/README.md) |
| T5 | Three expected failures became other tests | Two stand. That of a hub's memory is weaker, and was left so. | [eased-tests](eased-tests.md) |
| T6 | Three tests were changed after they failed | Two are as strict. The third has a tighter bound again. | [eased-tests](eased-tests.md) |
| T7 | A test was changed with its cause unknown, and others time out under load | It is as strict. Two failures of `TestPromises` were its runner's. | [eased-tests](eased-tests.md) |

A line that is untraced has no test. The bugs that testers have found since are in [bugs](bugs/README.md), each with its state.
