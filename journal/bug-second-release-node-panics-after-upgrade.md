# A node of the second release crashes if it starts after its ledger has left rules 2

An independent tester, a model, stopped such a node across `upgrade --without`. At its next start it panicked, or blamed its peers' blocks, in place of saying what to install. Its data was sound.

The fault is in a released binary. Refusing `--without` for a silent node would keep a ledger with a dead machine from ever upgrading, so the command and the manual now say to install the new build before that node's next start.
The present build exits as it should.
