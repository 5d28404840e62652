# Through a distant gateway, a listing never ended

An independent tester, a model, put 200 ms between a gateway and its ledger. Each page held one call and took 0.6 s, while two calls a second went on ending.

A page's 500 ms were spent on round trips before its first block, and each run of wanted blocks cost another. The page's time now starts at its first block. Runs are joined across
gaps of up to eight times the blocks that the ledger makes in a round trip, so a reader always gains on it, and a near one reads as before. Streams catch up by the same path.

It costs a distant gateway the reading of blocks that it does not want. If one of those is damaged, it reads the wanted ones alone.

`TestADistantGatewayListsManyBlocksInARoundTrip` and `TestADamagedBlockFailsOnlyAListingThatNeedsIt` show it.
