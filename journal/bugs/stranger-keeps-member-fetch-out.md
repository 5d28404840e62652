# A greedy stranger made `member fetch` fail now and then

An independent tester, a model, filled the strangers' [account](../callers-accounts.md) with seven small requests on each connection, and kept
making more. Two of 30 fetches lost their connection. The account closed the connection that owed the most bytes, and one honest `Exchange`
is charged more than seven small requests.

It now closes the one with the most requests, and of those the one that has owed longest. An honest stranger makes one short request.
`TestAStrangersOneLargeRequestOutlastsAnothersManySmallOnes` shows it.
