# A silent copy kept its pairs beside one that sat out

A tester, a model, made one of two shared copies slow once, and then paused the other. The service stopped for 33 s, and a call stalled.

The slow copy's late answer came as a dropped run, like that of a handler that was interrupted, so it sat out for two stall limits. The paused copy was then the last, and its gateway went on speaking for it.

`Work` now sends a late answer as a vote. And a gateway stops speaking for a last copy that is silent, so the summons of any copy that sits out empties the crew. With no such copy it stays, as before.

`TestACopyThatAnswersAfterItsHeirGetsPairsAgainW5` and `TestACopyThatSitsOutTakesOverFromALastThatIsSilentW5` show the two halves.
