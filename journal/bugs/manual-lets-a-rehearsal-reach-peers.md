# The manual let a rehearsal reach the peers

An independent tester, a model, read that the manual asked only for a copy of the bucket. A rehearsal signs with the real keys, and its nodes hand their blocks to the peers, who then hold them against the real ledger.

No peer can tell a rehearsal from a true recovery, since the keys, the data and the commands are the same. The manual now says to cut the machines off. There is no test.
