# Versions in ledger state

**Problem.** A block's result depended on the binary. `service add` asked the program whether it had the contract, so two
builds gave one block two results. A freeze stored an English sentence, and receipts carried the broker's sentences and
the Go runtime's. No test noticed a rewording. Reading the broker for every use of its `Config` and of `err.Error()` found these.

**Where nodes report their versions.**

| Option | Verdict |
|---|---|
| Each validator signs a report into a block, and the broker counts them | Not built. It needs a new kind of transaction and of signer, and a report goes stale when a binary is put back, so the stop before an unknown block is needed anyway. |
| The admin's command asks each node, and nodes refuse to admit or vote for an upgrade that they lack | Chosen. A decided upgrade still means that over two thirds had it, and execution never looks at the binary. |

**`service add`.** Accepting any contract's name would be deterministic, but a typo would then stop every node. Letting the
service start in its own block would make an old node unable to run that very block. So a contract is put in force first,
from a later block, and `service add` only reads state.

**A contract's old behaviour.** A version number on the context would add a method to a public interface, and could not say
that a build has dropped an old version. `Previous` lists exactly what the build has.

**Sentences.** State and receipts hold codes. Refusals and notices keep their sentences, and the events' digest skips them:
some come from libraries, and an operator needs their details. A `Send` handler's error stays under the digest. The price is
that `doctor` gives only the kind of a freeze, and the evidence has the rest.

**Pinned results.** Twelve scripted stories hash every block's state, events and statements. The seeded simulation covers more,
but a change to its traffic would change the digests, and digests that are often recorded again guard nothing. Of eight trial
edits, the two to sentences were rightly not noticed, and five of the six to codes and limits were. The sixth was missed because a story
used the limit's constant, so stories now spell limits out.

**A wrong guess.** `admin upgrade --without NODE` first sent its transaction through any node, and so at times through the one
that refuses it. The rolling test on four validators found that.

**Old data.** An archive's open calls have deadlines of seven days at most, so a week after it is made they expire when
opened. The test accepts that only past each call's deadline. That branch was run once, on an archive with 25 s timeouts.
