# Trying to break modules

A model that had written none of [modules](modules.md) read their code, fed them modules that were written to hurt, and then used them on real processes.

## A function's length does not bound its frame

The instrumenter counted a frame by its locals and instructions. But a compiler gives each variable a new value wherever two paths meet, and wazero gives each value that it spills a slot of its own.
So 50 locals in 120 nested loops, under 1,024 instructions in all, made a frame that overflowed wazero's stack long before the module's 1,900 places were used. That counts as the node's own failure, and every node has it,
so **one call to a module of 1.4 KB would have halted its ledger**. The same product sets the time of a branch and of compiling. Each row is one run on a busy machine, where a plain endless loop took 14 to 46 ms.

| Module | Before | Now |
|---|---|---|
| 50 locals in 120 nested loops, which calls itself | the engine's stack overflows | `out_of_stack` |
| An endless loop around 199 others, since `loop` was free and checks the fuel | 3.3 s | 18 ms |
| An endless loop with 500 locals that one `if` could change | 1.6 s | 0.26 s |
| 1,000 locals across 2,000 `if`s, in 14 KB | compiles in 5.7 s | refused |
| 200 locals in 500 nested loops, or 40,000 `if`s in one function | compiles in over 20 s | the same |
| Loads that each miss the caches | 2.7 s | the same |

| Option | Why or why not |
|---|---|
| Take the engine's overflow for `out_of_stack` | Frames differ by processor and engine, so validators would disagree. |
| Count the values that each join really merges | It is tighter, and copies a part of wazero's compiler into the rules. |
| **Count variables times joins**, for the stack, the fuel and a limit | Chosen. It is one pass, and holds for any compiler. |

The probe in Go has at most 23 variables and 49,200 copies in a function, and the example in Rust 17 and 4,263. So neither pays for its joins. The probe's frames take 1.5 times as many places as before, summed over its functions.

The last two rows are a known issue. A price that covered a miss would make every load cost 100 times as much, and wazero's time to compile follows no count that I found.
A module as a whole may have 32 million copies, since each can become machine code. The probe has 3.4 million.

## A price for a miss

[A later attempt](../experiments/priced-misses/README.md) charged only the loads that miss. The module keeps the tags of a cache of 256 KiB, which is deterministic, and pays 200 fuel for each miss. Each cell has two runs, at a load of about 200.

| A run of | Today | With the model |
|---|---|---|
| a ring of loads through 16 MiB | 1.1 and 2.1 s | 24 and 10 ms |
| a ring of 2,048 lines, each on another page | 1.1 and 0.9 s | 0.9 and 1.0 s |
| the probe's counter | 32 and 15 µs | 45 and 31 µs |
| its parsing of 5 KB of JSON | 2.3 and 2.0 ms | 2.6 and 2.7 ms |
| its SHA-256 of 5 KB | 0.37 and 0.28 ms | 0.77 and 0.45 ms |

It ends the ring of the known issue's test. But the second ring always hits the model and is as slow as ever, probably since it misses the processor's table of pages. A model would have to cover each such structure of each processor.
Sound modules took 1.1 to 2.1 times as long, and the time to compile is untouched. So it was not kept.

## What reading did not break

I found no way for a run to leave anything to the next. Every store, copy and host write marks its card, tables cannot change, and the globals and `memory.size` are put back. A failure of the state passes through the guest as the node's own.
Modules that export an import as their entry, or put one in their table, run as they should. Ten loads of a module in turn left a process's memory level. `Decode` ahead of its turn gets its own copy of a call that cannot change within the block.

## On real processes

All of this ran on four cores of a busy machine. The first trial is `ferry bench` with `app.wasm`, altered to run `harness/deal` as a module too and to keep replacing that. The others are a script that records each command and its answer.

| Promise | Trial | Result |
|---|---|---|
| M2, with deals, a faulty validator, and empty and old disks | Three ledgers for 130 s, with 2,342 lies, 10 reorganisations, two crashes and 11 activations | No violation in 13,019 calls and 5,149 deals, and nothing unresolved. 270 attempts were refused while the simulated ledger's only node was down. |
| M1, a change fails no call | Four callers counted through two activations, an empty disk and a restore | 601 calls got 1 to 601, and none failed. The edition changed just twice, and no variable outlived a run or a query. |
| Open work outlives a change | Two long calls, two prepared deals and their timers | The new module ran the timer, `Abandon`, `Commit` and `Abort`. The last three were counted, and ran once each. |
| Modules come back with a restore | Every disk deleted, with an activation planned and a timer set | Both then happened. |
| Compiled code is safe to lose | A bit changed in each file, on a node that had missed an activation | It compiled again, and was then needed for a quorum. |
| Members upgrade alone | In the counting trial, the caller's whole ledger, the relays and the callee's gateway were the sixth release | It worked, as did that release's `admin` and `doctor`. A node that was put back to it refused to start, and said why. |
| Rules 6 take no module | An upload to old nodes, and to new ones | Both were refused, with the command to run. |
| Bad modules are refused | Empty, junk, cut short, 20 MB, version 2, no memory, and the name `echo` | Each was refused with its reason. |
| Large inputs fail alone | A key of 3 MB, values and results of 2 to 5 MB, 50,000 logs, an error that is not UTF-8 | Each was executed, or rolled back by itself. A result of over 4 MiB says only `panic: trap`. |
| M3, runaways add under 100 ms | `BenchmarkBesideRunawayModules` with a third ledger, and also `Invoke` and the four handlers of deals | The echo's p99 rose by 25, 34, 61 and 20 ms in four runs, from about 1,005. |
| M3, a runaway fails alone | The module of 1.4 KB | Before the fix, all four validators exited at its first call. Now that call is rolled back. |

The runaways were one service's on each ledger. Each further such service adds its own four runs to a block.

One node compiled a module again after a restart, for 8 s. Probably a reorganisation had taken back its upload, which deletes the compiled code on disk, and the same upload then found the module still in memory. That costs only time.
