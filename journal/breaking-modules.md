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
