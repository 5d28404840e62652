# The broker on CometBFT

This is the first design, in which a block was attested by the next header. [own-height.md](own-height.md) has the present one.

## The problem

A simulated ledger is one disk. A saved call has to outlive a machine, on an engine that we did not write, at 20,000
calls/s on one pair. Figures are from a 32-core EPYC that other jobs shared, often heavily.

## Assumptions, against the source of v0.40.1

| Assumption | Found | Consequence |
|---|---|---|
| The app hash is one block late, updates two | True: `state/validation.go`, `updateState` | A rotation is sealed in the block that returns it. |
| A block is at most 100 MiB | True, with header and commit: `types/params.go` | `block_mib` ≤ 96. |
| The block interval can be set | No. The next round starts `TimeoutCommit` after the commit, so agreement adds to it. | The app sets that timeout for each block, and the proposer waits out the rest. |
| Block time is about now | No. It is the median of the *previous* block's precommits, and block 1 has the genesis time. | One empty block after a halt. Otherwise a ten-minute halt would expire every call in the next block. |
| An idle ledger can stop | Only while the app hash stays the same: `needProofBlock` | An idle block has no statement. Due work always writes, so it gets its block. |
| The mempool would do | By default it holds 5,000 transactions of up to 4 MiB in arrival order, rechecks them all after a block, and refuses any of the last 10,000 as seen. | Not used; see below. |
| The app must commit each block | No. The handshake replays from any earlier height: `consensus/replay.go` | We store block h only when h+1 attests it. A test deletes the whole store under a validator. |
| A wiped validator is guarded | No. `FilePV` trusts its file, and `DoubleSignCheckHeight` refuses to start, which would stop every ordinary restart too. | Our own start-up rule. |
| Block sync ends when caught up | It ends when level with *one* peer, or at once if the node has `total/3` of the power in integer division, which 1 of 4 has. | Power 10, no address given to block sync, and "caught up" is our rule. |
| Lost peers are redialled promptly | After 5 to 8 s, then with a growing pause, then never. | We dial every 250 ms. |
| A failed node exits | No. Consensus catches its own panic and the process idles. | We watch for that and exit. |
| Pruning is needed | It happens only if the app asks. | We never do: block sync is how an empty node recovers. |

## Decisions

**Our mempool, forwarded to every node.** CometBFT's could not say which sequence or segment comes next, share a block
among routes, or take a transaction a second time. Running both would have held each transaction twice. I did not build
that. The price of ours is a repair: a node that misses one transaction refuses all that follow it, so it asks the sender
for its whole mempool.

**Publish on attestation, not on decision.** Publishing a block when it is decided would take a second off each
outcome. But a decided block may be stored on one disk only, and executed by one node only. An attested one is stored by a
quorum that agrees on the result. That also makes forgetful validators harmless to peers: every header at a height
carries the same app hash.

**Ask the peers what we signed.** A mark kept beside the keys does not survive a lost machine. Sitting out a few blocks
deadlocks a ledger that needs this validator. So a node sits out when it can, and otherwise goes by the votes that its peers hold.
Heights need no proof, because a peer counts only once we have reached the height it claims.

**The database.** `BenchmarkBlockDB`, 200 blocks of 5 MiB; the loser is in `experiments/comet-blockdb`.

| | Save p50 | Save p99 | CPU a block | Bytes written a byte |
|---|---|---|---|---|
| LevelDB, CometBFT's default | 11.5 ms | 156 ms | 87 ms | 8.9 |
| Pebble with blob files | 6.3 ms | 29 ms | 27 ms | 2.0 |

**The gossip's sleep.** Four idle validators, 1 s blocks. We use a hundredth of the interval.

| Sleep | 2 ms | 5 ms | 10 ms | 20 ms | 100 ms (default) |
|---|---|---|---|---|---|
| Cut to decision | 34 ms | 39 ms | 47 ms | 61 ms | 219 ms |
| Share of a core, each | 12% | 8% | 5% | 5% | 4% |

**Phases.** The first run of `one-pair-comet.toml` held the rate and missed the target: p99 excess 1,178 ms, 24% of calls
on floor. The two ledgers had drawn phases 50 to 100 ms apart, and a cut takes about 125 ms to be decided and published, so
most deliveries missed a block. Stock CometBFT would drift through that state instead, and I reckon it would miss a tenth
of the time. Spreading the phases gave 176 ms and 99.7%, and cut the median latency from 5.4 to 4.6 s. It does nothing for routes to simulated ledgers, or for more than about eight ledgers.
Spread phases flatter a benchmark whose format says that they are random, so `ferry bench` went back to drawing them.
`one-pair-comet.toml` then drew a good pair (181 ms) and `replicated.toml` a bad one (12% on floor, against 97.5%).

**Who keeps the pace.** At first only the proposer waited for its slot, and everyone planned the next slot from its stamp.
CometBFT votes on a proposal as soon as it arrives, so one wrong clock of four set the pace: 24 blocks of 250 ms came in
3.1 to 3.7 s with it an hour ahead, and in 4.9 s with it an hour behind. Correcting each clock from block time would have
mended accidents only. So voters now keep an early proposal waiting, and hold the stamp between their own slot and the
proposal's arrival. A voter that waited only for its slot would stay a slot late for ever once it had slipped, so it also
never waits past three quarters of an interval after the last proposal.

That first rule mixed times with and without a monotonic reading. When the audit stepped every clock back by 40 s, each
voter waited 40 s. The pacer now reads the wall clock alone, and no wait is over an interval and a quarter.

Block time itself held, being a median. But the same test found a way round it: a proposer whose clock was behind did not
see that block time was stale after an idle spell, and saved calls at the old time, with deadlines that much earlier.
Voters now refuse such a block. That judgement is not deterministic, and could deadlock against a lock if it were repeated,
so each makes it once a height.

## What I guessed wrong

- I kept the last signature with the data, and let a wiped node sign once the ledger had stalled without it. A test showed
  it contradicting a vote that only the absent validator saw. Never signing on a stall is safe, but three intact
  validators of four could then not restart without the fourth. So the record moved beside the keys, at no extra write,
  and only a node that lacks it waits.
- I wired CometBFT's parts together without its `node` package partly to keep libp2p out of the binary. It comes in
  anyway: `consensus` imports `privval` for a test helper, and that imports it. The saving is 1 MB of 58. The other
  reasons stand: no RPC, our own redialling, and a peer filter.

  | `ferry` | Size | CPU to start | An idle relay's own memory | Mapped and shared |
  |---|---|---|---|---|
  | without CometBFT | 35 MB | 13 to 16 ms | 2.7 MiB | 23 MiB |
  | with | 70 MB | 31 to 35 ms | 6.1 MiB | 32 MiB |

  That is 1 GiB for 300 relays. A relay needs CometBFT's `types` to verify, which was two thirds of the added start-up
  cost, so a second binary for validators would save little. It stays one binary.
- A refused signature is not asked for again. A ledger that needed the vote would wait for ever, so the signer keeps what
  it refused and casts it later.
- My first start-up rule let a node propose while it was still several blocks behind. That contradicted nothing, but its
  log showed it at every fourth height, discarding the real block's parts. It now signs nothing while it lags.
- `validator-storm.toml` logged, seven times in three runs, that CometBFT could not replay its log: there is no end mark
  for a height that came by block sync. A vote that was signed and never sent would then be lost, so the signer recovers
  it from the last-signed file.
