# A trigger paid twice when its first call was held up through a failover

A developer, a model, found it while fixing [a shorter hold-up](failover-with-a-call-in-flight-pays-twice.md). A trigger's payment sat in a paused gateway, and the database fell back to a backup without its row.
The trigger drew another key and paid. The gateway then went on, and the payee had 20 for the payer's 10.

**Cause.** The survey took "not on the ledger now" for "never". The call's key was lost with its row, so it could not be withdrawn.

**Fix.** Each call with a drawn key names a key that must be unused, and a survey withdraws that key before it looks. See [the design and its cost](../connector-fence.md).

**Tests.** `TestACallThatIsHeldUpThroughAFailoverIsNeverSaved` keeps a connector's own call in a gateway. The tests of `unfenced_test.go` show what is left under rules 5.
`TestR7AWithdrawalBarsTheCallsThatNeedItsKeyUnused` shows the ledger's part.
