# An independent check of rules 5

The project's audit had passed before each earlier set of independent finds. So a model that wrote none of Ferry listed what the
manual promises, recorded what clients sent and heard while processes failed, and held that record to the list. Its programs are not
in this repository. It shared one machine of 32 cores, at a load of up to 450, so it judged no speed.

## The promises

Each process had a network namespace of its own. A storm had three or four ledgers, and two faults at a time for 90 s or more. The faults
were kills, pauses, cuts, empty and old disks, rotations and changes of pace.

| Promise | The record must show |
|---|---|
| A saved call is never lost, and has one outcome. | Each index that a client heard has one outcome, and no index has two calls. |
| Calls run in order, and at most once. | Verdicts have no gap, and each handler ran once, with the payload that was sent. |
| Both sides end alike. | A callback has its commit, a rollback has none, and both ledgers' listings agree. |
| A refused attempt saves nothing. | Such a key has no outcome, and a resend of a saved one gets its index. |
| A deal's legs end alike. | All commit or none does, in contracts, workers and connectors. |
| A long call ends once. | One of its completion, cancel and deadline stands. Timers and invocations run once. |
| Reads are true and fresh. | Look-ups, withdrawals, waits, replays and proofs agree with the outcome, and no wait hangs. |
| Copies of a worker or connector share its pairs. | Each reservation is committed or released once, through kills of the copies and of PostgreSQL. |
| One lying validator of four costs only time. | All of the above, with a liar in each CometBFT ledger. |
| Off-site blocks outlast every disk. | All of the above, through repeated restores from MinIO with Object Lock. |
| Members upgrade alone. | All of the above beside a member on 31ec329, and for its clients during a rolling upgrade. |
| A settlement splits nothing. | The survivors' calls and legs end alike. |

## What it found

| Finding | Shown by | Now |
|---|---|---|
| An executed long call was looked up as rolled back, and waits for it never ended. It had ended before its pair came to it. | Four storms and probably a fifth, one with 157 false reads | Fixed. |
| `admin waive` accepted that call, whose callback had already run. | A script | Fixed. |
| During a move of the archive, an object that the former bucket still had as a version was `HISTORY_LOST`. | The output of a script that passed | Fixed. |
| A node ignored `SIGTERM` while its first thread waited for a hung archive. | One node of 48 | Fixed, but it was too rare for the later runs to prove that. |
| A connector beside a gateway of 31ec329 exited with `there is no verdict 3`. | A storm | The manual says that it needs this release. |
| One validator that claims later blocks keeps a new ledger from making its first. 31ec329 does the same. | Three storms that never started | It still does, until that node is mended. The protocol states this bound. |

The first of these had passed 21 earlier storms, which checked outcomes and handlers but seldom looked a long call up. It showed only
as a client that was still waiting. The checker now reads each such call several times during its life.

Three storms also failed on the tester's own mistakes. Its SQL deferred calls that an old gateway had made ordinary, and it invoked a contract
under a dated key that was already forgotten. Its checker also took the documented `disowned` for a refusal that nobody had made, and now
allows that code in a deal with a member that is gone. Each of those seeds passed afterwards.

## The last runs

After the fixes, thirteen storms on new seeds each passed at their first run. Five were an earlier tester's storm of ordinary calls, with 719,497 calls in all.
The other eight had 878,126 calls and deals. They covered liars, nine restores from a bucket, small blocks, both connectors, a database that was put back,
a member on 31ec329 and a rolling upgrade.

Of 144 scripts that reproduce earlier bugs, twelve could no longer set up, and seven had been run without the step in which nodes let go of blocks.
Most of those now get a mock bucket with versions, so that nodes do let go. The others read the store's journal, or follow the present manual.
Five of the replacements were also run on the release that had their bug, and each failed there. Nobody else has read them.
Shortly before the last changes, 142 of the 144 were right. The other two failed to set up, and were right once their set-ups were mended.

The 87 tests of 31ec329's client and examples, built against that release, pass against today's processes under rules 4 and 5. Its examples and
tutorial also compile and run against today's source. The data of all four releases opens. The demo runs from the tarball, from the Debian
package and from a clone of a git URL. `go install` cannot take that URL, since the module's path is another.

## What it did not test

The storms had no Cosmos chain, no ledger that lies as a whole, no forged delivery, no torn write, no wrong clock and no real S3.
They did not check tokens, approvals or privacy, or whether a refusal for load had a cause.
