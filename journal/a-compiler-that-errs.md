# A compiler that errs

## The problem

A tester, a model, showed two faults of wazero 1.12's compiler on real ledgers. No release has their fixes, and libraries stay unforked. [The first trial](modules.md#the-instrumenter) had compared the compiler with the interpreter on 33,000 modules and met neither,
because its functions had eight locals, and both faults need values to leave their registers.

## The faults

A new generator keeps up to 128 locals alive to a function's end, calls with up to 30 arguments, and drills each instruction in turn. I also read the lowering of every scalar instruction for both processors.

| Instruction | Goes wrong on | Because | Found by | Detour |
|---|---|---|---|---|
| `select` between floats | amd64 | Its temporary is not marked as read. | the tester | Select their bits. |
| `rem` | arm64 | The quotient is spilled, but stored only after the last write. | the tester | Divide, multiply and subtract. |
| A branch on `0 < (a & b)`, and the like | both | It takes the flags of the `and`, whichever side the zero is on. On arm64 the carry is wrong for `(a & b) > 0` too. | the generator, in about 1 of 8 modules | `or` the result with 0. |
| `i32.popcnt` after a signed load | arm64 | The load fills all 64 bits. | the generator, in 1 of 800 | Load unsigned, and extend. |
| `clz`, `ctz` | amd64 with no LZCNT or BMI1 | The operand is reloaded in only one of two inner branches. | reading, and then the generator under QEMU's Nehalem | Use a copy. |
| `copysign` | amd64 | A temporary that was changed in place is reloaded unchanged. | the generator, in 1 of 1,000 | Mask the bits. |
| `convert_i64_u` | amd64 | It has the shape of `clz`. | reading alone: I could not make it fail | Use a copy. |

A `select` does not name its type, so the instrumenter now follows the types on the stack. Each detour takes and gives the same types as its instruction, so no invalid module becomes valid. Fuel and depth are counted from the guest's own instructions, and are unchanged.

I guessed wrongly twice. I first gave the check for NaNs a detour, since it is a `select` between floats. Its first operand is always fresh, 3,000 modules ran rightly without it, and it went. And the first version of the generator met no `select` at all,
because that fault needs an operand that is also an argument of a call in the same block. So a generator is trusted here only as far as taking each detour out makes it fail.

## Options

| Option | Why or why not |
|---|---|
| The interpreter alone | It is 10 to 50 times slower, so the default fuel would no longer bound a block. It is the way out if faults keep coming. |
| Detours only on the processor that needs them | It saves a few instructions, but each processor would compile other bytes, and tests on one would say less of the other. |
| Detours under rules 7 too | A module that meets a fault the same way everywhere has a wrong result in its ledger's history. A node with detours would halt beside 0.7.0, and could not restore those blocks from an archive. |
| **Detours everywhere, from rules 8** | Chosen. Under rules 7 a node compiles the very bytes that 0.7.0 does, since any other bytes would move the faults. |

So a ledger stays exposed until its admins upgrade it. Nodes compile both forms while an upgrade is planned. A module whose initializers succeed only by a fault would stop its ledger at that upgrade. I know of no way to get one by accident,
and `upload` now refuses it.

## Cost and evidence

Each figure is the least of five runs in turn, on four cores of a busy machine, where runs of one build differed by up to a half.

| A handler in Go that | Without detours | With |
|---|---|---|
| reads, writes and logs once | 14.7 µs | 13.7 |
| parses 5 KB of JSON | 1.09 ms | 1.15 |
| takes the standard library's SHA-256 of 5 KB | 195 µs | 197 |

With the last detour in place, a campaign of 70 minutes found no difference:

| On | Crowded modules | Random functions in Rust | Workouts in Go |
|---|---|---|---|
| amd64 | 200,000 | 9,600 | 600 |
| arm64, under QEMU | 28,000 | 3,200 | 40 |
| Nehalem, under QEMU | 33,000 | | |

That is evidence and no proof: the generator meets the rarest known faults once in a thousand modules, and one of them never. No real arm64 processor ran any of it.
On real processes, two validators of 0.7.0 and two of 0.8.0 agreed on a misread module's 300 under rules 7, and after the upgrade it gave 200.

CI runs 600 crowded modules, 192 random functions in Rust and a workout of Go's standard library on amd64, fewer of each on arm64, and the known faults on Nehalem. Without the detours the Rust fails on both processors, and the Go on neither.
