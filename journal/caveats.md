# Warnings that were faults

Seven warnings in the manual excused a wrong result or a loss under default settings. Each fix has a test that was seen to fail
without it. The options were compared by what they let happen, and none was timed.

**A Query that overflows its stack.** A run was named in a file only after 100 ms, and only the last name was kept. Now each run's goroutine
has a label, which the runtime prints in its crash report, so nothing is written and no run beside it is blamed. Naming every run for a minute,
as [block handlers](skipping.md) do, costs one more death and cannot tell concurrent runs apart. Refusing inputs alone is no bound, since a caller
can vary them, so the second shuts the service's Query. All of that has since given way to [a second process](bugs/handlers-and-queries-that-never-return.md).

**`peer raise --send`.** The command now asks the peer's nodes. They answer anyone, since the first terms are public too, and a network
without records has no key by which a peer would know the asker. Letting terms fall would not unsend what was sealed. The check with both admin keys is gone.

**Retired validators.** What their keys forge looks like any true proof of their time. Rotations' heights in the file would only make a forger
backdate. Trusting the latest set alone would void every true proof at each rotation. So `verify` asks the ledger for that block, and otherwise
refuses. A first version took any proof that the latest set had signed, and so one with its rotations removed; the wiretap's test caught that.
*Stays:* a file that has not heard of a rotation believes the former set. A proof that needs no ledger would take a tree over all past blocks, in new rules.

**The default engine.** It is CometBFT with `--hosts`. On loopback four validators share the one disk, so they would save no call that a
simulated ledger loses. A file that names no engine must still mean `sim`, and `init` always names it.

**`peer calls`.** Pairs get a number at their first call under rules 2, and the list went by numbers: it showed 0 of 8 calls in the first
release's data. Blocks' results do not name a saved call's pair, so a node scans its store's keys for the rest. The first version looked for the
store's own type, and missed CometBFT's wrapper.

**An interrupted copy.** One failed chunk discarded all the others. A step is now repeated while the peers' pins hold, and those last two minutes
in place of 30 s. At first the wait for a wanted height was repeated under the pin too, which held one test up for those two minutes.
*Stays:* a copy begins again if its own node restarts, or so many peers that too few have that state. See [catching-up](catching-up.md).

**Overwritten archive objects: fixed later.** Whoever may write a bucket or a directory may overwrite it, whatever Ferry's code does.
A check that deleted no block unless the bucket keeps versions was first dropped for its cost in disk. Nodes now [pay that cost](pins.md) by default.
Only the store can make it safe to delete, with versions and Object Lock.
