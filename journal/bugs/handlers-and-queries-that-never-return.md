# Contract code that hangs or overflows its stack could not be stopped

The project's journal listed it: a handler that hangs stops its ledger until the admin skips it, a `Query` that overflowed its stack ended its node, and two endless ones stopped their service's others.
Contracts are native Go, and Go can neither end a goroutine nor recover from an overflow.

## Queries: a fix was built, and undone

Commit 344e45d ran them in child processes of the node's own program, which asked the node for each record. That ended both bugs: a child that overflowed ended alone, and an
endless one was killed. It made new ones, for programs that had done nothing wrong.

| New bug | What was tried |
|---|---|
| A `Get` took 20 µs on an idle machine, where it had taken about one. A sound query of 100,000 reads was refused for good. | Reading replies on the handler's own thread had already brought it down from 120 µs. Contracts read one key at a time, so nothing can be sent ahead. |
| On a busy machine each `Get` waited for two processes to get a core. Three runs of the audit could not read their books back in time. | Looks with few reads counted for less, which spared the query and did not make it quicker. |
| A child [ran the user's `main` again](program-that-works-before-main-loses-its-queries.md). | A fallback to the node's own process, where an overflow then ended it without limit. |

The old bugs need a faulty contract, and are bounded. The new ones needed none, so the change was undone. Isolating only a service whose query has already ended a node or
run over might keep both gains, and was not tried.

Within one process, one endless input already costs only itself and a core, and one that overflows costs a restart and is then refused. These were weighed for the rest, and none was built:

| Idea | Against |
|---|---|
| Count only the overdue runs that use CPU | A contract does no I/O, so its endless runs are loops. |
| Give an overdue run's thread the lowest priority, and its place to another | Every collection waits for that thread to stop, so blocks would wait on a busy machine. And any number of places can be filled. |
| Measure the stack at each read | A run already ends at its first read after a second, and one that overflows sooner hardly reads. |
| Restart the node once a service's places are full | A caller could then stop blocks, where now it stops one service's queries. |

### A second attempt: a signal that becomes a panic

Go turns a `SIGFPE` into a panic on the thread that gets it, and can be made to take a queued one for a real fault. A watchdog could then end a query in its own process, long before its stack is full. `experiments/stop-query` does that, 40 times for each kind of runaway.

| The handler | It was stopped | The process ended |
|---|---|---|
| spins | 40 | 0 |
| recurses | 11 | 29 |
| allocates | 3 | 37 |
| sleeps | 0 | 40 |
| takes a library's lock | 10 | 30, twice because the lock stayed held |

The panic is safe only while the thread runs the handler's own code, and a recursion spends most of its time in the runtime, growing its stack. No other thread can see where it is and signal it in one step. So this would end the node for queries that today only wait, and was dropped.

### Why no bound exists within the process

To spare the node, something must either catch the overflow or stop the goroutine before it. This is by the source of Go 1.26.

1. **Nothing catches it.** `newstack` compares the stack with one limit for the whole process, and then calls `throw`. That runs no deferred function and no hook. `SetMaxStack` only moves the limit, and a ceiling of 2 GB stays.
2. **Ferry's code need not run meanwhile.** A recursion that reads no state calls nothing of Ferry's, so nothing on its goroutine can panic or block.
3. **No other goroutine can stop it.** The runtime exports no way to end or suspend one. A signal that becomes a panic fails as above. A thread that is frozen in a signal's handler never reaches a safe point, so the next collection stops the whole node.
4. **Nobody can tell beforehand.** Whether a recursion ends is undecidable, and a trial run is the same run.

So a bound needs another process or other machine code. The first was built and undone. The second is a module, whose stack is counted, and whose overflow fails only its query.

The two tests in `harness/runaway/query_test.go` that are expected to fail show the bugs.

## Handlers in blocks

A second process would let a node get rid of the run, which its restart already does. It would not say what the block's result is. Whether a run ends cannot be decided, and validators' clocks disagree on whether it has ended in time.

- **A time limit that fails the call** must go through consensus, which is what [an order](../skipping.md) does. A proposer could give that order by itself, but could then fail any call that it disliked. Each validator
  could check it by running the call for the limit first. But on starved machines a sound call would then fail, and a sound callback be waived, which loses its payment. That trades a wait for a wrong result.
- **Putting the pair off** needs no authority and changes no outcome. But the call must run again some time, to learn whether it was only slow, and each try stops the ledger for the limit and restarts its nodes. A block's limits
  also name services and not pairs, and none of them means no runs. It needs a new field in blocks, and in each engine a way to abandon a trial. It was not built.
- **Counting steps** is deterministic, and is what gas does. Native code can be counted only where it calls `Get` or `Set`, which misses a loop that computes or sleeps, as in the test.

The second was built later, for rules 8: see [resting](../resting.md#only-the-pair-under-rules-8), which has its cost. `TestAHandlerThatHangsHoldsUpOnlyItsPair` shows it.
