# A restore believed a kept `off_site` setting

An independent tester, a model, had a ledger give up off-site blocks while its bucket was away, and then lose its site. With the peer down and the kept files, `restore` found the bucket whole, and said nothing of the later calls.

**Cause.** Such a ledger can leave no word in a bucket that it cannot reach. So only the machine's files said that every attested block was there, and the silent peer passed for a denial. `settlement sign` already took that for unknown.

**Fix.** A restore from an archive that looks whole refuses until every member has denied a later block. The operator, who alone knows whether the setting was dropped, may name the absent with `--without`, or accept a loss.
If no witness is left, bucket and files are the same in both histories, so no command can tell them apart.

**Cost.** A restore beside a dead member needs `--without`, as the start after it does.

**Test.** `TestARestoreDoesNotTakeAKeptSettingsWordAlone`.
