# The fixes of 0.6.0

The [changelog](../CHANGELOG.md#060) sums these up. A line marked (6) took effect with rules 6.

- A Cosmos full node can no longer forge state after an export, crash its adapters, fill their memory or set their fees. Adapters refuse a chain that went back until you run `ferry cosmos trust`, and then make their index again. If your chain went back under an earlier release, delete its adapters' indexes.
- A Cosmos chain under rules 5 can take this release one node and one adapter at a time. `ferry admin upgrade` names a full node that lacks a version, and an idle chain takes the upgrade at once. Beside a full node of the fifth release, a new adapter takes no new contract.
- A query with many reads is no longer refused for good because a Cosmos full node is slow. A node can no longer pass for a validator by posing as the fourth release.
- A Cosmos adapter no longer follows a rehearsal that has the validators' keys and another chain ID. `ferry cosmos root` counts a full node once, whatever its addresses.
- A fingerprint that you have sent outlasts the next renewal of a Cosmos chain's root.
- An added engine must give every block a new secret seed. `chaintest` now checks that, and the example notary does it.
- Cancels, first long calls and thaws summon relays, and neither receipts nor a dead peer keep a summons from a stalled route. A quicker standby takes over a growing backlog, and a restarted relay finds a ledger whose nodes were replaced.
- A relay uses a node that it has shunned if no other is in reach, and a large call crosses a slow link while small ones follow it. Many slow `Send` handlers that begin together delay their ledger a third as long.
- A restarted relay finds nodes that have all left the addresses in its file. It notes members' records in `network.records/relays.records/`, which the new systemd unit lets it write.
- A relay that missed a change of encryption key takes it to every ledger at once. A few members that list each other's relays' keys no longer cost a sound relay its connections.
- `admin rotate` names the peers that lack the new validators, as `not_yet_at`. On CometBFT it takes up to 4 s longer, so that no reader counts the retired keys once it returns.
- A reseat after a power cut leaves every block provable, and one that is restored only on a machine that gets no seat starts. The archive stays whole when you go on without it for a while, or read stopped nodes after a power cut.
- A member still shows another's order to reseat after it has replaced its disks, or has been restored.
- An idle ledger without off-site blocks mends its archive within seconds of an outage's end.
- A running node takes a bare mount point for an archive that is down, and writes nothing there. To give it an empty directory in a lost archive's place, make the folder that its error names, and then restart it.
- A connector's pair that has failed once no longer waits behind pairs whose offers hang.
- An app that goes on asking and reads no answer is refused once its gateway holds 256 MiB of answers.
- A handler's long call at a full window no longer crashes the ledger.
- (6) A rotation or a suspension no longer loses a new route's waitlisted calls.
- (6) A `Timer`, `Abandon`, `Commit` or `Abort` that is missing no longer passes for one that succeeded. Failed timers are retried and reported, and `ferry admin waive` gives up a timer or an overdue call. A waived leg's listing and proof say so.
- (6) A `Callback` no longer waits for its own long place, and one service's legs no longer fail a route's other deals. Apps get fifteen sixteenths of the long places.
- (6) A `Callback`, `Rollback`, `Commit`, `Abort` or `Abandon` that returns the error of a call to a suspended, frozen or full ledger no longer holds up others. The call is saved and waits in its place, so give it a timeout that allows for that. A full long window still makes the handler wait.
- (6) Timers and failing commits no longer starve calls, a cancel passes a backlog, and invocations and backlogs keep to a block's bytes.
- (6) A ledger's outage or slow finality no longer stalls a call, nor does a long wait for an ack stall a worker's.
- (6) Each copy of a worker that gets a call has a whole stall limit for it, and a run of the default length no longer stalls its first call.
  A call that hangs or crashes its worker may now hold its pair for several limits.
- (6) `BACKPRESSURE` ends with an overload whose last calls are deferred.
- (6) A worker that reconnects with `replaces` has a whole stall limit for each call that its last stream had.
- A slow worker's call no longer stalls because a vote was on its way when a gateway failed, a connection broke during a long run, or its pair moved to another copy and back.
- Neither a burst of large reads nor open streams can fill a gateway's memory with answers that their app leaves unread.
- A call no longer stalls while it waits for a Go worker's void `Vote`, even after a reconnect. Other workers get this with `awaits_void` and `unfinished`. A shared copy that hangs on an inherited call loses its pairs once that has stalled, and one that sits out takes over from a last that is silent.
- `ferry doctor` no longer reports a backlog that is clearing as an `unanswered pair`.
- (6) A first deal keeps its vote, no deal commits after its deadline, and only payloads count towards a deal's 256 KiB. One leg may have all of that, once its own ledger has upgraded too. The `rollback` counters include calls that were pending.
- (6) One peer's far deadlines, ended calls, stray legs and rotations no longer hold up the others, and its pending calls delay no timer or deal. A faulty validator cannot pass by the ration on members' records.
- In the Go client, a pair's next `Vote` waits until a void one has returned and been released. After an attempt with no answer, errors of `Invoke` and `Complete` match `ErrUnknown`, and `Complete` no longer reports its own success as void.
- Copies of a worker that died with their gateway no longer take pairs or places from live ones. A hung copy no longer shuts out its standby, and a slow call moves only once. A copy that finds its crew full gets `UNAVAILABLE`, in place of `NOT_PERMITTED`.
- A deal counts on the pair of every leg: for a `Sender`'s order, for backpressure and in listings. A long call or deal to a peer that has not answered yet gets `BACKPRESSURE`, and is no longer refused for good.
- A call that one block deferred and ended is proved as ended. Runs of legs and large logs fit a gRPC client's 4 MiB. One peer can no longer take or hide all of a worker's turns.
- A sound archive restores after any sequence of rotations, replacements and reseats, from either of its checkpoints, and new nodes can copy such a history. `--accept-loss` gives up only the blocks that are lost.
- A proxy's page, a long listing, a network for tests in the same folder, a rehearsal and a former place of the archive no longer cost confirmed calls. A reader that cannot tell which generation is true refuses, and you name it as `archive@GENERATION`.
- `ferry backup` refuses a directory with an abandoned history, and can be repeated after the nodes have let go of blocks. `--from` finds calls with dated keys, reads a bucket's versions, and leaves no files of root's. A node syncs its files before it starts, and a new disk learns the archive's former place.
- After any [restore or failover](../docs/apps/postgres.md#failover-and-restores) of PostgreSQL, either the books match the ledger or a problem says where they do not. An app can no longer rewrite an outcome or borrow the connector's rights, and a peer's JSON cannot break a backup. The checks cost over a third of that connector's throughput.
- A PostgreSQL trigger's call that is held up through a failover cannot be saved after its repeat (6). For that, a call may [name a key that must be unused](../docs/review/protocol.md#calls).
- (6) A verdict says whether a call that was executed at once was `long`, so a restored database reserves it as it first did. For older blocks it shows a problem of the kind `guess`.
- In both connectors, a dead connection or many failing pairs no longer hold up sound pairs, and a mistyped `--from-block` is not kept. The PostgreSQL connector works through PgBouncer. A cancelled row stays unsent through an outage. A webhook's vote keeps its result, and ledgers that this release founds have webhook IDs of their own.
- In the Go client, a suspension bars only the key of a `Sender`'s first call, and a `Sender` keeps a call's own `After`. The ledger's refusals no longer move the client to a hung gateway, and a vote's result is copied. `Sender.Stop` ends a sender's resends. `doctor` no longer blames a worker after a large call.
- One peer can no longer shut out apps and admins with small transactions, hold up blocks or keep memory with refused deliveries, or fill a disk past its reserve.
- Nodes that are restarted while a block waits for the archive say so, and no longer that they are catching up.
- A process outlives the reader of its log, and one that fails exits even if nobody reads why.
- A [start](../docs/internals/stale-data.md) from old disks no longer goes on beside a silent archive or peer, and a witness that answers late stops it. `restore` refuses while the archive cannot be read, or a node says that it has a later block. `ferry proceed` can name the archive, and a new ledger's absent validator.
- Validators that were paused or cut off during a reseat or a settlement now [stand down](../docs/internals/stale-data.md) once they reach a member that knows of it. The first call after 3 s of quiet waits for one request to another member.
- Lying spares no longer halt a sound quorum. One validator's false copies in the archive neither end a restarted node nor, if no blocks lead to them, hold up a cold start.
- A [settlement](../docs/on-call/recovery.md#close-out-a-member-that-is-gone) rolls back no call on a copy that may be old, takes no verdict from an abandoned history, is applied as its file reads, and leaves no call open. It holds any number of committed deals (6).
- A PostgreSQL row or completion that waits for an absent peer holds up no others, and shows as a problem. A mistyped service leaves nothing in the database, and handlers' calls are no strays. A quiet connector or Go worker can restart while the archive is down.
- A late approval no longer halts a ledger or brings back a replaced key. `admin approve` repeats the proposer's checks, and a waiting change lapses once another is made to the same thing (6). A peer cannot void its own suspension (6), a withdrawn endorsement admits nobody (6), and the log lists reseats (6).
- `admin log` says what a waiting record changes, and hides its signature from readers. Admins approve their ledger's record unsigned, so that none of them can spread it alone (6). Approved commands finish when they are repeated, and `member publish --new-key` keeps both keys until the ledger has the new one.
- Admins' commands fetch the ledger's records first, fail when they lack a key, and change the network file only once a ledger has the change. `member retire` goes by the ledger's own peers.
- A node deletes its own retired validator keys. With `--hosts`, services from `init --service` start with no callers, and the token `app` covers only the services that the command made.
- One faulty validator can no longer halt, stall or crash the others with a padded block, a block of unsound transactions or a flood of votes. A ledger that was halted in that way resumes once its nodes run this release.
- A CometBFT ledger that has a quorum goes on when its clocks are split, and when a validator was put back across a rotation, missed a replacement or must learn the archive's place. Spares count towards no threshold, and slow disks no longer cost extra rounds.
- A spare that is given a validator's key cannot vote twice. A validator that is outvoted late exits, and a disputed block's service is still named after a restart. Rotations work after a validator was added.
- A ledger that has work and makes no block fails its nodes' `/readyz` and `ferry doctor`, whatever the cause.
- An idle simulated ledger takes a planned upgrade, and no longer believes a brief jump of its clock.
- Validators that a reseat has replaced stand down once they meet a reseated node. An admin that has missed a rotation can reseat, with `ferry trust --validators` if no node is left. An order can be corrected or followed by another, and one for a set that has held office is refused.
- `restore` runs a last block again if only one copy of it is left, and takes old blocks from nodes that run. An archive that is set again is filled at once. One faulty node can neither swell another's history nor keep an emptied validator out.
- A handler that hangs or overflows its stack no longer stops other services. After 10 s the nodes [rest its service](../docs/on-call/runbook.md#stuck-handler). One query no longer ends two nodes: an input that may have ended one gets `BACKPRESSURE` for a minute.
- One validator can no longer set a gateway's clock, fill its memory, keep it by answering ever later, reword a query's refusal, hide a final change or a skip, or choose the call that `doctor` says to skip.
- A gateway that cannot follow its ledger, as when its disk hangs, turns its apps away, fails `/readyz` with the reason, and still stops on SIGTERM.
- A gateway refuses no call on an open stream after one slow check, and a block that is decided late does not put its clock back.
- A service no longer gets `BACKPRESSURE` after a short queue has drained.
- `verify` refuses a proof of an abandoned block whatever its flags, and no longer says that a settlement was agreed.
- A gateway holds its ledger to the calls that it has confirmed, even after a restart, at the cost of one sync a block in `network.records/seen/`. A backup has what the nodes keep for other members. One node's false claim after a restore no longer halts a ledger.
- `restore` refuses data from before a reseat that a member or a gateway on its machine shows. A reseat no longer passes over a block that only a gateway has seen, nor a restore over a lone copy of the next block. `settlement sign` refuses while a node's address takes connections, unless `--without` names it.
- A ledger that has been settled with, and validators that a reseat has replaced, do not start once another member tells them so. A ledger that is restored from its archive is still a witness for others, and one that started without its archive writes over no off-site block.
- A ledger that has been settled with no longer runs the refunded calls in its mempool or a relay. A call that is over 30 s old, or older than its destination's start, now [waits while its source is down](../docs/internals/stale-data.md#old-calls).
- Settlements, orders and proofs are synced, and replace their files whole. A restore as root leaves a new `data/` to the node's user.
- A settlement's draft lists locked deals, which `settlement sign --committed` can mark. Large results no longer keep one from being drafted.
- `settlement sign`, `restore` and `--from` refuse a copy under newer rules than their program has.
- `settlement sign` also looks for running nodes that its machine's files do not list.
- (6) A deal whose legs are all gone is executed if any of their settlements says so, in whichever order you apply them, and even if one is cut short. If you applied one of them under rules 5, apply it again to end the deal.
- `admin skip` no longer drops another timer, or waives another call, on a simulated ledger with slow finality. Its node lets its blocks become final before it starts afresh. (6) An order fits only the call that hung, even after a crash.
- `settlement apply` refuses a file that contradicts a receipt or an earlier file, and signing again drops no committed deal. A member that has been settled with is not endorsed, and holds up neither a newcomer nor its approval. For the newcomer, the survivors' nodes need this release.
- Installing the Debian package no longer follows links in `/var/lib/ferry` as root, by which the user `ferry` could gain any directory.
- `doctor` waits until a source has searched a busy pair for stuck long calls, and reports `unchecked calls` if that takes over 20 s.
- `settlement apply` can be repeated when the file has 3,900 committed deals or more. A query that gets no answer in time no longer blames the network, and `admin skip` says when a deal has got past its handler.
- A peer's `verify`, `trust` and `member list` also ask the validators that `peer trust` has set. Commands that ask a peer find its nodes after a move that your ledger has missed.
- `verify --trust-retired` refuses an outcome, a time or a rotation that retired keys have signed themselves, if the ledger is in reach and never made it.
- `member fetch` starts a new machine from the present validators, and `admin peer raise --send` asks those that your ledger trusts. Retired keys could mislead both, and the latter failed once the peer was reseated.
- `member retire` waits for its own legs, and for other ledgers' legs that need its word. `doctor` counts overdue calls and legs in doubt whose source has left or is frozen.
- A mistake in the command line exits with 2, and is reported as JSON wherever `--json` stands. In `contracttest` the ledgers share one clock, which a `Send` moves by a millisecond. Two copies of the SQLite example can start together, and the inspection example's reminder belongs to one inspection.
- `doctor`, `trace`, `status`, the console and the metrics count deals and long calls, and find those that are stuck. `doctor` names a dead worker after three calls, and a chain's new ID. One node or one peer can no longer hide rollbacks from it.
- The console no longer freezes on a quiet route or blames a worker for an outage. Alerts no longer page for a restart, a missed scrape or a ledger that rests, and an idle ledger pages for a dead route.
