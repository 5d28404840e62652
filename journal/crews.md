# Copies that share a service's pairs

Copies of a worker only stood by, so three served no more than one. Only the chosen design was built.

| Option | Judgement |
|---|---|
| The gateway deals the pairs | Copies use different gateways, which do not talk to each other. |
| A baton for each pair, taken by the first vote | Nothing says who should bid, so every copy does all the work. |
| One round number for the whole crew | Each change would void every copy's votes in flight. |
| **64 lots in the service's record, each with a shift** | Chosen. A lot that moves gets a higher shift, so the fence of W2 serves unchanged. An idle crew costs nothing. |

`spec/crew.pml` shows that the rule for memory, to drop a pair's reservations at a restart, oversells from a common database: a copy that has lost the pair drops its heir's. So only a verdict deletes a row.
The simulation runs crews too, but did not catch a lot that comes back with its old shift. Spin and the broker's tests do.

## When pairs move

With blocks of a second, in four trials each:

| The copy | Seconds until another has its call |
|---|---|
| closes its stream | 0.6 to 1.0 |
| falls silent | 0.9 to 1.8 |
| loses its gateway | 4.5 to 4.9 at first, and now 1.5 to 1.9, as [below](#a-copy-that-dies-with-its-gateway). A copy that lives on [says so itself](hung-gateways.md#workers). |

With 2 ms of work for each call and two cores for each copy, one copy served 1,002 calls a second, and four served 3,832.
`experiments/gateways/copies.toml` later gave 770 and 2,858, in one run of each on a busy machine. The lone copy had not cleared its backlog when its run ended.

## A copy that dies with its gateway

Only blocks can show that, since gateways do not talk to each other. A copy gave a sign after one silent block, the others waited for three, and their `Leave` took a fourth.
The floor is the first block that has no word of the copy: one to two intervals after its death.

| Option | Judgement |
|---|---|
| A sign for every block, and a `Leave` after one silent block | On paper, two to three intervals. |
| Gateways probe each other | It needs a new kind of link, and a firewall would look like a death. |
| The heir works ahead, and sends its votes with the `Leave` | It would save a further block. But the heir must foretell its lots, and offer calls that are not its own. |
| **The `Leave` is sent ahead, and the ledger drops it if the copy has been heard** | Chosen. It reaches the floor for a step in each block, and only where copies use different gateways. |

`BenchmarkCopyDiesWithItsGateway` in `client` gave 1.50, 1.89 and 1.92 s with blocks of a second, and 0.95 to 1.12 s with blocks of 750 ms, on simulated ledgers at a load average of 500.

The price is that a copy whose gateway misses one block, with calls waiting, loses its pairs and must join again. It then counts as heard for four blocks, so a late gateway cannot move pairs with every block.
And a call that takes over 200 ms now brings a sign in each block, which uses up the saved slots of a quiet ledger. Copies at one gateway pay neither price.
In one run of 70 s with ten crews split over two gateways, every ledger's serving validator was restarted and later paused, and no copy was taken out.

## Wrong guesses

An independent tester, a model, found each of these.

- **A copy that gives signs is well.** One whose database hung kept its pairs for good. It now sits out once it has owed a vote for three times as long as votes lately took. That is an estimate, and a wrong one costs a move.
- **It may come back when it votes.** It came back just in time to void its heir's work, and a call of 18 s stalled. It now waits until its calls are decided.
- **The copy is what hangs.** One hung call took out every copy in turn. An inherited call now counts against nobody, and [nor do the runs behind it](dead-copies.md).
- **Silence begins when a run is sent.** On slow links three copies opened 38 streams and stalled calls, while one alone served all. A large response is now announced, and they opened three.
