# Contracts as metered WebAssembly

## The problem

To change a contract, a member built its own binary and restarted every validator. A handler that hung, or ranged over a map, could stop or halt its ledger, which was the cause of the README's first five known issues.
A prototype had shown that wazero, which needs no cgo, can run an ordinary Go contract deterministically if the module is rewritten first. It had one handler, charged nothing for the host, and trusted its input.

## Who checks a module

| Option | Why or why not |
|---|---|
| The block that takes the last part validates it | The parser's every verdict and text would be consensus, and so would wazero's validator. A Go module takes 3 s to compile. |
| A block checks only the hash, and **each node checks the module by itself** | Chosen. A node that lacks a version already refuses an upgrade at admission and at its vote, and an activation now passes the same gate. |

So a decided activation has been compiled by a quorum. A node that then cannot run it stops in `MayRun`, before the block. The command runs the same check before it sends a byte, which is where a user hears the reason.
The registry holds the module's handlers, because the broker asks which there are even where it runs no code. Nodes verify that list.

Only the hash waits for approvals. A change is JSON, and a waiting one is kept in the admins' log for good, so approving 28 parts would have meant 28 approvals and 5 MB of log. Parts are not compressed, since a block could then
check the file's own hash only by inflating untrusted bytes.

What is not bounded: the time and memory of compiling, beyond the limits on a module's size. The admins have approved that module, and the uploader's own machine has compiled it first.

## The interface

Every input, request and answer is one flat record in the encoding of Protocol Buffers. A guest passes over fields that it does not know, so a call can gain one with no new version. A ledger refuses them, so that a newer guest's request
is never half done. A test fills every field of package `contract` by reflection, and fails for one that does not arrive.

A Go module cannot choose its exports at run time, so there is one entry with a handler's number, and a mask of those that exist.

## The instrumenter

- **Fuel** lives in a local, and goes back to a global around calls. It is checked at loops and on entry.
- **Slices.** Go cannot preempt compiled code, so a long run held up the collector and with it the whole node. A call to the host would need an import, which moves every function's index. But wazero leaves to Go for any `memory.grow`, so
  the module grows by no pages after each 500,000 fuel.
- **Memory never really grows.** An instance that had grown could not be reset, and making one takes milliseconds, which an endless allocation would have cost each time. So the memory has its limit from the start, and `memory.size` is a global.
- **The stack** is counted in the module, below the interpreter's 2,000 frames. A large function counts for more, to stay under the compiler's limit in bytes. If an engine's own limit does come first, that is the node's failure.
- **Types are left to wazero.** The instrumenter checks every index and label itself, since an invalid module could otherwise become valid by naming what is added.

A generator makes valid modules of every supported instruction. Each is run metered on both engines, and compared with an unmetered twin, and every byte that changed must have its mark. In 20 minutes each, 33,000 of those and 1.6 million
mutated ones found no difference. The fuel of 400 of them is pinned, and arm64 under QEMU gives the same, as it does for the Go and Rust modules.

## Speed

These are from `go test ./internal/wasm -bench .` on four cores of a busy machine, where the same run took 8 µs at one time and 11 at another. Each pair ran side by side.

| Change, by itself | Without | With |
|---|---|---|
| Hashing in the node: the scenarios' app with 5 KB | 159,000 fuel | 41,000 |
| The same for SHA-256 of 5 KB | 307 µs | 38, with formatting |
| Warming the allocator and the stack before the snapshot: the app with no payload | 16.7 µs | 11.1, not side by side |
| Turning Go's forward jumps into plain branches: 100 bytes of JSON | 57 to 64 µs | 50 to 53 |
| The same for the app | 11.5 to 12.3 µs | 10.9 to 11.7 |
| [Sparing marks](../experiments/spared-marks) for stores to one base: the app | 10.4 to 11.6 µs | 10.9 to 11.7 |
| The same for 5 KB of JSON | 1.64 to 1.75 ms | 1.58 to 1.80 |

I had expected most from sparing marks, since most of Go's stores go to its stack. It was taken out again.

Go's own code for WebAssembly is the cost that is left. It keeps its stack in linear memory, and enters every function through a table. A fuel is 0.35 to 0.55 ns there, so the counting is cheap, and the count is what is large.
The scenarios' app now takes its checksums from `contract/digest`, natively too. With the standard library's, a call of 5 KB would cost about 18 µs more in each of its two handlers that read it.

## Limits

A run has 20 million fuel. Endless loops then ended in 7 ms, endless garbage in 10, and endless allocation in 3.

A plain budget for each block cannot serve both ends. A hub's honest calls need hundreds of millions of fuel in a block, which would also pay for 25 runaways. So a run that is stopped at a limit counts for half of the block's 500 million.
A service's apps and its queued work have a budget each, which makes four runaways a block, or 40 ms. From half way on the service counts as limited, so that a `Callback` which runs away at every retry takes turns with its other calls.

The price is that a service whose callers keep sending it runaways gets through only two of those in a block. There is no budget for all services together, since it would let some services' runaways starve a sound one. Many such services
are held only by the [shares for slow handlers](slow-handlers.md).

The watchdog passes over a module's run, and counts only its CPU time. On starved cores it would otherwise have named a sound run as stuck, and rested its service.

## On a network

`trade-small` ran for 36 s at up to 3,000 calls a second, with no fault, natively and with `app.wasm` in turn, on 32 cores. In the first pair the machine's host was short of CPU.

| | Native | Module |
|---|---|---|
| CPU a call, µs | 3,069, 2,386, 2,295 | 3,508, 2,850, 2,805 |
| The same from 14 s on | 2,486, 2,026, 1,953 | 3,115, 2,390, 2,347 |
| p99 latency, ms | 2,811, 2,675, 2,556 | 2,929, 2,894, 2,883 |
| Memory of all processes, GiB | 27.5 | 37.5 |

The medians are 1.19 apart, so the target of 1.15 is missed. A call has about a dozen runs among its validators, so each costs some 30 µs more, where a warm one costs 10 to 15. My guess is cold caches, since a node runs a module in short
bursts, and Go's code for it is large. That was not profiled. Deploying on all 172 nodes took about 700 s of CPU, which is not in these figures.

Beside runaways, other calls' p99 rose by 41, 45, 87 and 730 ms in four trials, with eight validators sharing four cores of a machine that had other work. The last was not traced. A block is then 40 ms of work for each validator, and a hop
that misses its block waits 500 ms for the next.
