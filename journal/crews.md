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
| loses its gateway | 4.5 to 4.9, since only blocks can show that. A copy that lives on now [says so itself](hung-gateways.md#workers). |

With 2 ms of work for each call and two cores for each copy, one copy served 1,002 calls a second, and four served 3,832.
`experiments/gateways/copies.toml` later gave 770 and 2,858, in one run of each on a busy machine. The lone copy had not cleared its backlog when its run ended.

## Wrong guesses

An independent tester, a model, found each of these.

- **A copy that gives signs is well.** One whose database hung kept its pairs for good. It now sits out once it has owed a vote for three times as long as votes lately took. That is an estimate, and a wrong one costs a move.
- **It may come back when it votes.** It came back just in time to void its heir's work, and a call of 18 s stalled. It now waits until its calls are decided.
- **The copy is what hangs.** One hung call took out every copy in turn. An inherited call now counts against nobody.
- **Silence begins when a run is sent.** On slow links three copies opened 38 streams and stalled calls, while one alone served all. A large response is now announced, and they opened three.
