# A backup that was made with a kit alone had no generation

A tester, a model, backed up a restored ledger on a machine that ran no node. The command reported a checked copy, which `restore` later refused as older than the archive.

**Cause.** The backup took its generation from the machine's state, which a kit leaves out.

**Fix.** It also takes the last that its blocks state, since it reads them all anyway.

**Test.** `TestABackupThatIsMadeWithAKitNamesItsGeneration`.
