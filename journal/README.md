# The journal

Each entry records one design decision or [one bug](bugs/README.md): the problem, what was tried with its numbers, and what failed. An entry
describes the code and the figures of its day. The [manual](../README.md#manual) describes the present, and the designs that lost are in
[`experiments/`](../experiments).

## The protocol

- [who-decides](who-decides.md): why only the destination decides a call.
- [route-proofs](route-proofs.md): one proof for a route, rather than one for each call.
- [cacti-bottleneck](cacti-bottleneck.md): what limits other systems, and what Ferry does instead.
- [thaw](thaw.md): what a thaw forgives.
- [trust-by-hand](trust-by-hand.md): roots that are set by hand, and what evidence proves.
- [forgetting](forgetting.md): forgetting keys without running anything twice.
- [block-space](block-space.md): who may take a block's space.
- [bounded-blocks](bounded-blocks.md): a burst delays its own route.
- [fan-in](fan-in.md): refusing calls to a peer that falls behind.
- [workers](workers.md): votes, rounds and a second copy.
- [privacy](privacy.md): encryption between ledgers.
- [proposed-keys](proposed-keys.md): when validators accept a new encryption key.
- [parents-and-verdicts](parents-and-verdicts.md): a call's parent, and the destination's proofs.
- [versions](versions.md): the rules' version in ledger state.
- [modules](modules.md): contracts as metered WebAssembly.
- [breaking-modules](breaking-modules.md): what a tester tried on them, and why a function pays for its variables times its branches.
- [slow-handlers](slow-handlers.md): a share of each block for slow handlers.
- [skipping](skipping.md): getting past a handler that never returns.
- [one-digest](one-digest.md): where a payload is hashed and copied, and why one digest was not built.
- [decoding-ahead](decoding-ahead.md): a contract's stateless work on all cores, and why a block never waits for it.
- [resting](resting.md): how the other pairs go on meanwhile.
- [comparing-results](comparing-results.md): how validators find a contract that is not deterministic before they decide its block.
- [one-nodes-word](one-nodes-word.md): every field that a reader takes from a single node.
- [broker-speed](broker-speed.md): what the broker costs, and what is left for a block's end.
- [signatures](signatures.md): checking a header's signatures.
- [retries](retries.md): how retries share a limited service's runs.
- [two-times](two-times.md): a ledger that is ahead keeps two times.
- [lived-time](lived-time.md): why documents, keys and timers leave out the time that no node saw pass.
- [who-is-in-office](who-is-in-office.md): when signatures alone prove an outcome.
- [signatures-only](signatures-only.md): why signatures alone take a flag of their own.
- [rules-6](rules-6.md): a version for the fixes, and the end of rules 4.
- [lifting](lifting.md): a release runs two versions of the rules, and how a ledger under older ones gets its next block.
- [fourth-release-code](fourth-release-code.md): what was deleted with the fourth release, what had to stay, and storms beside the fifth.
- [cosmos-fingerprint](cosmos-fingerprint.md): how one outlasts the renewal of a root.
- [route-features](route-features.md): how a ledger learns which messages a peer reads.
- [own-fields](own-fields.md): the formats that rules 5 straightens, and a call's series.
- [registry-entries](registry-entries.md): a key for each entry of the registry, and what a quiet node costs among 1,000 members.
- [paced-workers](paced-workers.md): the app states how many runs it takes at once, and how long they are.
- [early-offers](early-offers.md): how a vote makes the block that delivers its call, and why a false offer does no harm.
- [hung-copies](hung-copies.md): how soon a copy that hangs is missed, and why workers still have three modes.
- [storms-of-workers](storms-of-workers.md): what an independent tester tried against workers and connectors, and found.
- [early-verdicts](early-verdicts.md): telling an app the verdict after two blocks.
- [crews](crews.md): copies of a worker share a service's pairs.
- [Copies that die with their gateway](dead-copies.md)
- [calls-in-hand](calls-in-hand.md): heartbeats list the calls in hand, and why credits did not replace the order of runs.
- [kept-pairs](kept-pairs.md): a copy that is taken up by slow calls keeps their pairs, and its others move on.
- [failing-machines](failing-machines.md): a copy that outlives its gateway names it, and its neighbours lose their pairs at once.
- [who-times-a-call](who-times-a-call.md): the one rule by which a worker's call stalls.
- [giving-up](giving-up.md): why some of a worker's calls end before their deadlines, and what it costs to let them wait.
- [passes](passes.md): how a worker's backlog drains while its calls expire.
- [fair-turns](fair-turns.md): a turn at a block is charged for the bytes and steps that it takes.
- [token-fence](token-fence.md): a batch names each operation's token, and the broker checks it.
- [sealing-ahead](sealing-ahead.md): why receipts waited behind a backlog, and how a source paces itself by its peer's acks.
- [handlers-quota](handlers-quota.md): a fixed quota for handlers' calls, against waiting and against a plain quota.
- [inbox-room](inbox-room.md): one allowance for all inboxes, and terms that travel on the route.
- [accounts-of-memory](accounts-of-memory.md): what bounds the blocks and answers that nodes and gateways hold for their clients.
- [stated-backlogs](stated-backlogs.md): the destination states its backlog, and one rule judges it.
- [credit](credit.md): a destination grants a rate, and a call's timeout says how much of it may be used.
- [sound-calls](sound-calls.md): six ways in which credit refused sound calls, what mending them costs a flood, and the targets for overload.
- [waiting-unsaved](waiting-unsaved.md): a call that would not end in time waits at its gateway, and four designs of admission in one model.
- [short-queues](short-queues.md): how an overloaded peer is kept to a short queue, whatever the timeouts.
- [scouts](scouts.md): how a quiet pair finds room beside one that hangs or is busy.
- [floods-check](floods-check.md): an independent check of credit and pulling links, and why no peer is held to the inboxes' allowance.
- [unused-routes](unused-routes.md): why a rotation still goes to every peer.
- [long-calls](long-calls.md): calls that are deferred and ended later, and the schedule behind timers.
- [deals](deals.md): one call to several ledgers, why no attestation is forwarded, and what the extra round buys.
- [withdrawn invocations](withdrawn-invocations.md): why one withdrawal bars a key to calls and invocations alike.
- [deals' terms](deals-terms.md): how legs know that they agreed to the same thing, and why each service must say that it checks.
- [deals' legs](deals-legs.md): order, listings and shares on the pairs of a deal's later legs.
- [rations](rations.md): why a worker that is behind gets only a second's work at a time.
- [faltering-workers](faltering-workers.md): why a worker's short pause was taken for an overload, and the three failures at full size.
- [approvals](approvals.md): the ledger collects approvals, and a call's token goes where its parent would.
- [settlements](settlements.md): closing the routes with a ledger that is gone, and what that does to deals.

## Ledgers

- [cometbft](cometbft.md): the first design on CometBFT.
- [own-height](own-height.md): attesting a block in its own height.
- [block-life](block-life.md): what runs before the slot, and what waits until a block is shown.
- [targets](targets.md): each speed target that is missed, with its roofline and profile.
- [engine-faults](engine-faults.md): faults in driving CometBFT's state machine.
- [engine-core](engine-core.md): a core for the engine's decisions, and one package for CometBFT.
- [asking-again](asking-again.md): asking less often for a height that stays open.
- [fresh-rounds](fresh-rounds.md): voting again after a loss of memory.
- [split-clocks](split-clocks.md): which time validators go by when too many clocks differ.
- [later-blocks](later-blocks.md): finding out that the ledger has gone on.
- [catching-up](catching-up.md): copying from peers, with no snapshot made in advance.
- [mempool](mempool.md): one mempool for every engine.
- [large-blocks](large-blocks.md): blocks of 200,000 steps.
- [overload](overload.md): what happens past the ceiling.
- [refusing-early](refusing-early.md): one rule that finds an overload, wherever the shortage is.
- [forecasts](forecasts.md): a block that waits for a delivery on its way.
- [strangers](strangers.md): a simulated ledger that gives Ferry no help.
- [chain-seam](chain-seam.md): the interface for other ledgers.
- [cosmos](cosmos.md): a Cosmos SDK chain as a ledger.
- [builds-that-differ](builds-that-differ.md): two builds that disagreed on one block.
- [evm](evm.md): what stands in an EVM ledger's way.
- [generations](generations.md): a recovery names its block, and leaves every other history's votes, blocks and nodes behind.
- [cold-starts](cold-starts.md): whom a starting node asks and waits for.
- [dismissals](dismissals.md): telling validators that they must not run.
- [two-lost-legs](two-lost-legs.md): why a leg that has lost two others asks its source.
- [applied-settlements](applied-settlements.md): what shows that a settlement was applied.
- [light-client](light-client.md): readers count the keys of a set that is shown to be in office, and their trust expires.
- [cosmos-light-client](cosmos-light-client.md): a Cosmos adapter believes only what its chain proves.
- [live-nodes](live-nodes.md): changing the list of nodes while they run.
- [blocks-on-demand](blocks-on-demand.md): a block's interval becomes a budget, and an idle ledger makes none.
- [pace](pace.md): how often a busy ledger makes a block, and when it makes fewer.
- [cut-off](cut-off.md): what fills the machine when the load on fast blocks doubles.
- [idle-cost](idle-cost.md): what a process does while nothing waits.
- [quiet-memory](quiet-memory.md): what a quiet node holds.
- [silent-machines](silent-machines.md): judging silence by round trips.
- [short-of-cpu](short-of-cpu.md): what fed on itself when CPU was short.
- [starved-starts](starved-starts.md): how many members a starting node asks at once.

## Storage

- [store](store.md): a log with checkpoints, rather than Pebble at each block.
- [sweeps](sweeps.md): how a node that is short of disk gets back the room of replaced records, without filling the disk.
- [store-cost](store-cost.md): what the store costs a call.
- [bytes-written](bytes-written.md): writing fewer bytes for a call.
- [expired-keys](expired-keys.md): what an old ledger pays that a young one does not.
- [call-runs](call-runs.md): one record for a run of a busy pair's calls.
- [own-keys](own-keys.md): apps' own keys in sorted files.
- [failing-disks](failing-disks.md): disks that fail, hang or vanish.
- [history](history.md): the index and the archive.
- [archive-trust](archive-trust.md): whom a node believes about the archive.
- [opening-a-store](opening-a-store.md): check first, and only then change.
- [pins](pins.md): what a node keeps of archived blocks, and when it lets go of them.
- [catalog](catalog.md): the state commits to the history, and one scrubber mends it.
- [what-a-store-must-do](what-a-store-must-do.md): conditional writes, the probes, pruning and a slow archive.
- [cheaper-block](cheaper-block.md): one journal, two syncs, and each payload written once.
- [flat-profile](flat-profile.md): what the fixes since 0.7.0 cost, and why a call stays dear.
- [cost-of-the-fixes](cost-of-the-fixes.md): the fifth release against the fixes since, in turns.
- [cost-of-a-call](cost-of-a-call.md): what each call and byte costs, why huge pages are gone, and where the bytes written go.
- [light-blocks](light-blocks.md): fewer timers for each block, less room for garbage, and why a wide network's tail is longer.
- [surveys](surveys.md): why a hub read 50 MB/s back from its bucket, and the smaller costs of the archive's upkeep.
- [cheap-blocks](cheap-blocks.md): what a fenced block costs, kept links, remembered signatures, and why it still has four syncs.
- [gates](gates.md): what a validator reads before it signs, starts without members, and a store for each node.
- [stops](stops.md): how a recovery stops the old validators, when it needs the operator's word, and why a restore keeps its keys.
- [abridged-copies](abridged-copies.md): each payload once in an off-site copy, in a form that the last release can read.
- [shards](shards.md): a large block as erasure-coded shards without its transactions, and what too few of them prove.
- [quick-restores](quick-restores.md): the syncs, copies and openings of a store that a restore did not need.
- [off-site](off-site.md): coming back from the bucket, and who uploads a block.
- [rehearsals](rehearsals.md): keeping a rehearsal from the real ledger, whose keys it has.
- [operators-words](operators-words.md): what a wrong flag or a small order can still cost, and why.
- [shared-bucket](shared-bucket.md): why no rule keeps one faulty validator from halting the others through a bucket that they share.
- [one-reader](one-reader.md): who decides where an archive ends, and what a stranger's copy shows.
- [Which validators prove an old block](proving-old-blocks.md), and whose archive it is.
- [reseating](reseating.md): new validators without the old ones, and why no peer follows by itself.

## Relays and links

- [ownership](ownership.md): watching progress, rather than leases.
- [ranking](ranking.md): how relays are ranked for a route.
- [sweep-prompts](sweep-prompts.md): how a survivor learns that the fleet is gone.
- [relays-on-nodes](relays-on-nodes.md): relays beside ledgers of several nodes.
- [carriage](carriage.md): holding deliveries on their way into the mempools.
- [route-blocks](route-blocks.md): fewer wake-ups, headers and packets for each route's block.
- [width](width.md): what a route's block costs.
- [previews](previews.md): sending large segments ahead of their attestation.
- [relay-memory](relay-memory.md): a relay's resident size.
- [transport](transport.md): why links to a ledger do not use HTTP/2.
- [wake-ups](wake-ups.md): what a process pays beside its work.
- [large-sets](large-sets.md): what grows with the square of the validators.
- [far-links](far-links.md): side connections, windows that follow the link, and sealing only what it moves.
- [cold-sides](cold-sides.md): why a far flood began at 3 MB/s, and how side connections get their buffers.
- [easing](easing.md): which ledgers leave longer gaps when cores are short, and how soon.
- [staying-level](staying-level.md): a slow validator that stayed behind, and the calls that waited for it.
- [rejoining](rejoining.md): why a restarted validator took up to a minute to vote.
- [far-silence](far-silence.md): how soon a relay leaves a node that hangs across an ocean.
- [bound-fence](bound-fence.md): why no file moves a ledger's bucket, and no block does either.
- [unheard-peers](unheard-peers.md): what waits for a peer that a cold start has not heard.
- [power-cut](power-cut.md): what a fenced cold start asks of the other members.
- [placement](placement.md): where a trial on separate machines puts ledgers and buckets, and what those need.
- [pulling-links](pulling-links.md): how validators share their links under a flood.
- [gray-shares](gray-shares.md): a connection's streams, a gateway's slow disk, what doctor blames, and a minute with no disk.
- [slow-links](slow-links.md): silence in place of deadlines, and turns for repeated reads.
- [callers-accounts](callers-accounts.md): what each caller may hold of a node's memory.
- [relays-on-demand](relays-on-demand.md): teams, roll calls and summonses in place of the sweep.

## Gateways

- [gateway-batching](gateway-batching.md): when a gateway submits.
- [gateway-turns](gateway-turns.md): taking turns in a flood.
- [gateway-failover](gateway-failover.md): when a gateway leaves a node.
- [verified-reads](verified-reads.md): reading a ledger that has a liar.
- [quiet-streams](quiet-streams.md): streams and waits behind a proxy.
- [interfaces](interfaces.md): what a lone request and a large payload cost.
- [sender-order](sender-order.md): a Sender's order, when a key has a call already.
- [offer-window](offer-window.md): pacing a worker that has many pairs.
- [standby](standby.md): when a second copy of a worker takes over.
- [hung-gateways](hung-gateways.md): how an app tells a hung gateway from a slow ledger.
- [gateway-cost](gateway-cost.md): quiet streams, waiting calls, and why a gateway's CPU was not halved.
- [dozing](dozing.md): how a row wakes an idle PostgreSQL connector without `NOTIFY`.
- [connectors](connectors.md): the order of an outbox, one call for each row, and fencing in the database.
- [restored-databases](restored-databases.md): how the connector knows of a restore, and replays it in order.
- [connector-fence](connector-fence.md): how one withdrawal bars the calls whose keys a database has lost.
- [known-restores](known-restores.md): how the connector proves a restore, and why only the operator passes over a failure.
- [limits-of-a-replay](limits-of-a-replay.md): what a replay after a restore can put right, and what only the app can.
- [books-that-differ](books-that-differ.md): why a restored database begins nothing until its books match the ledger, and why its own writers cannot be stopped.
- [late-proofs](late-proofs.md): barring a lost database's calls and votes before the check for a restore.
- [webhook-order](webhook-order.md): what a sender must wait for to keep offers in order, and which wait was worth its cost.
- [webhook-contract](webhook-contract.md): what only a webhook's service can decide.

## Operating

- [operating](operating.md): the network file and the doctor.
- [operators-view](operators-view.md): what nodes tell doctor, when it warns, and why the console polls.
- [membership](membership.md): members' records, with no central party.
- [hostile-records](hostile-records.md): reading other members' records.
- [hung-mounts](hung-mounts.md): nodes beside an archive whose mount hangs.
- [admin-changes](admin-changes.md): an admin's changes, beside a liar.
- [caveats](caveats.md): warnings in the manual that became fixes, and those that stay.
- [read-only-keys](read-only-keys.md): where a node writes when its keys are read-only.
- [withheld-archive](withheld-archive.md): a new node learns where the archive is from its siblings, and strangers do not.
- [manual](manual.md): the manual's words, and what it leaves out.
- [endorsements](endorsements.md): admitting newcomers on other members' word, and fingerprints that last.
- [tally](tally.md): each node counts its calls in memory, and a block's record carries unproved times.

## Testing and measuring

- [simulation](simulation.md): what the simulation found.
- [engine-simulation](engine-simulation.md): running the real engine under a seed.
- [test-tiers](test-tiers.md): two tiers of tests, and turns for networks.
- [admitted-bugs](admitted-bugs.md): what became of each fault that the fifth release admitted.
- [traced-leads](traced-leads.md): six leads that might have been losses, of which two were.
- [untraced](untraced.md): failures and leads that nobody has traced.
- [audit](audit.md): the audit, and each of its runs.
- [liars](liars.md): a validator that lies, and a checker that doubts a stall.
- [upgrade-test](upgrade-test.md): upgrading from the real last release.
- [load-generator](load-generator.md): how the load is offered and judged.
- [strict-report](strict-report.md): a floor that a slow ledger cannot move.
- [baseline](baseline.md): the first full run, and where its time went.
- [separate-machines](separate-machines.md): where relays stand, and what more hosts buy.
- [first-release-figures](first-release-figures.md): the first release's figures.
- [rules-5-figures](rules-5-figures.md): patch day against the last release, with quicker restarts and a costlier calm.
- [many-members](many-members.md): the runs of 300 members, the hub that caused each miss, and a member's cost among 1,000.
- [far-failover](far-failover.md): one request for a hub's tails, and the other round trips of a failover across an ocean.
- [independent-storms](independent-storms.md): an independent check of rules 5, and the wrong answer that it found.
- [earlier-figures](earlier-figures.md): earlier releases' figures that have not been measured again.
- [trimming](trimming.md): what was deleted, what was kept, and why.
- [expiry-test-under-load](expiry-test-under-load.md): why the Cosmos expiry test can fail on a starved machine.
- [owed-handlers](owed-handlers.md): what happens to a timer, call or leg whose handler is missing or fails.
- [long-places](long-places.md): how a source counts what its destination holds of long calls.
- [stall-clock](stall-clock.md): stall limits that pass over a ledger's outage.
- [renewals](renewals.md): a whole stall limit for each copy of a worker, and why kept lots were undone.
- [holes-that-stay](holes-that-stay.md): why retired keys, a copy of a signer's state and a few other holes have no fix short of a new feature.
- [record-approvers](record-approvers.md): how peers check that a member's admins have approved its record or its settlement.
- [late-approvals](late-approvals.md): why each change has a subject, and what a repeated command reads.
- [long-watch](long-watch.md): how a source finds a long call that is pending past its deadline.
- [dialing](dialing.md): one dialer, which no silent name server or address holds up.
- [firewalls](firewalls.md): proxies, inner addresses, and a front for nodes that take no connections.
- [kubernetes](kubernetes.md): a StatefulSet for each process, and what a stand-in for the kubelet shows.
- [fixes-of-0.6.0](fixes-of-0.6.0.md): each fix of that release.
- [kit](kit.md): one command for the files that an operator must keep.
- [documents](documents.md): why the ledger refuses an old gateway, how bytes cross with no new port, and what erasure needs.
- [instant](instant.md): the target's 300 members on separate hosts.
- [where-the-time-goes](where-the-time-goes.md): each phase of a call at full size, beside its limit, and what the machines did meanwhile.
- [hub-at-full-size](hub-at-full-size.md): what a faster hub gains among 300 members, and why slow hosts are now last.
- [last-figures](last-figures.md): 0.8.0 at 50,000 calls a second, in a partition and among 300 members, with every trial.
- [signers](signers.md): keys in a PKCS#11 token, what a node does while its signer fails, and where the guard against signing twice lives.
- [logins](logins.md): OIDC and certificates as registered tokens, and why an earlier gateway cannot know a limited one.
- [documents-account](documents-account.md): one account of each document, from the peer's word to its erasure.
- [documents-paths](documents-paths.md): how a document finds a sound relay, and why a peer that hangs holds no place.
- [documents-trial](documents-trial.md): what an independent trial of documents found, and what held.
- [store-of-documents](store-of-documents.md): whose a store is, how parts are destroyed with no ledger and no clock, and why folders kept their names.
- [new-operator](new-operator.md): three members run from the manual alone, through restores, a reseat and a settlement, and what misled.
- [final-check](final-check.md): which promises an independent storm checked on the last code, which it did not, and each run.
- [a-compiler-that-errs](a-compiler-that-errs.md): seven faults of the WebAssembly compiler, the detours around them, and why rules 7 keep them.
- [liars-in-a-deal](liars-in-a-deal.md): why only contracts can match a deal's payloads, and what withstanding two liars would take.
- [hub-turn](hub-turn.md): why a hub on slow hosts left its cores idle, how its nodes now run one block during the last one's copy, and why turns do not overlap.
- [needed-slow-node](needed-slow-node.md): why a member of four halted for seconds when one node stopped and another had a slow disk, and which syncs it now does without.
- [known-bugs-of-0.7.0](known-bugs-of-0.7.0.md): which of that release's known bugs are fixed, narrowed or open, and which have no test.
- [eased-tests](eased-tests.md): which changed tests are as strict as before, which were restored, and which are weaker.
- [changed-tests-second-reading](changed-tests-second-reading.md): whether more changed tests are as strict as before, and the restore that had lost its test.
