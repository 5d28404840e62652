# Contract code that hangs or overflows its stack could not be stopped

The project's journal listed it: a handler that hangs stops its ledger until the admin skips it, a `Query` that overflowed its stack ended its node, and two endless ones stopped their service's others.
Contracts are native Go, and Go can neither end a goroutine nor recover from an overflow.

## Queries: fixed

A node now runs them in child processes of its own program (`internal/host/querier`), which ask it for each record. A child that overflows ends alone, and its query is refused. One that
never returns is killed when another run needs its place, or after a minute. It also ends when its input closes, so none outlives its node. The file of fatal inputs is gone.

| Choice | Why |
|---|---|
| An overdue run is not killed at once | Its input is refused while it runs, and a run that was only starved of CPU frees its input by returning. A list of killed inputs would have refused those too. |
| The child runs a whole broker view | It finds the contract's version in the state, and words errors as before. |
| It is started from `/proc/self/exe` | An upgrade replaces the file while the old node runs. |
| A tenth of a second with few reads counts for only a part | With every one counted, a network of 420 processes on two cores had a sound query blamed. Each read waits for two processes to get a core. |
| Its replies are read by the handler's own thread | A goroutine in between made a `Get` take 120 µs in place of 20, both on a busy machine. |

**Cost:** a `Get` takes about 20 µs, so a query that reads over some tens of thousands of records no longer fits its second. The first query after an idle minute starts a process.
A node has up to 16 of those at work, and two left behind for each service. A chain's own queries on Cosmos are the SDK's affair.

`TestAQueryThatOverflowsItsStackLeavesItsNodeRunning` and `TestEndlessQueriesEndAtTheirNextReadOrWhenTheirPlaceIsNeeded` fail without the change.

## Handlers in blocks: open

A second process would let a node get rid of the run, which its restart already does. It would not say what the block's result is. Whether a run ends cannot be decided, and validators' clocks disagree on whether it has ended in time.

- **A time limit that fails the call** must go through consensus, which is what [an order](skipping.md) does. A proposer could give that order by itself, but could then fail any call that it disliked. Each validator
  could check it by running the call for the limit first. But on starved machines a sound call would then fail, and a sound callback be waived, which loses its payment. That trades a wait for a wrong result.
- **Putting the pair off** needs no authority and changes no outcome. But the call must run again some time, to learn whether it was only slow, and each try stops the ledger for the limit and restarts its nodes. A block's limits
  also name services and not pairs, and none of them means no runs. It needs a new field in blocks, and in each engine a way to abandon a trial. It was not built.
- **Counting steps** is deterministic, and is what gas does. Native code can be counted only where it calls `Get` or `Set`, which misses a loop that computes or sleeps, as in the test.

`TestAHandlerThatHangsHoldsUpOnlyItsPair` shows it.
