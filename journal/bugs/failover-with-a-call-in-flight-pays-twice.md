# A failover with a call in flight paid twice

An independent tester, a model, crashed a primary just after a trigger's payment had left, and promoted a standby that was behind. The trigger drew another key, and both calls were executed.

The survey looked once, as its term began, and the first call was not yet final. It had also replaced a look at each pair before its first drawn key, which caught a repeat that came later.

A survey now begins with two withdrawals of an unused key, one after the other. A refused cancel would leave no state, but it names no block, so a gateway that is behind could have answered the survey.
The look at each pair is back too. After each start, drawn keys wait for two final blocks, and the ledger keeps one more barred key.

`TestACallThatIsNotYetFinalWhenACopyConnectsRaisesADoubt` and `TestACallThatIsSavedAfterTheSurveyRaisesADoubtOnItsPair` show it.

A call in a paused gateway or copy can be saved after any look. Its key is lost, so it cannot be withdrawn. Only the ledger could fence it, by a term in each call, which needs new rules and new gateways. That was not built.
`TestACallThatIsSavedAfterTheSurveyRaisesADoubtOnOtherPairs` shows it as an expected failure.
