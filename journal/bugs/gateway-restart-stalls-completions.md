# A gateway's restart stalled a batch of completions

An independent tester, a model, killed a gateway during 3,000 completions, with 100,000 calls pending. None ended for over 200 s, and the PostgreSQL connector grew to 630 MB.

[An earlier fix](complete-succeeds-and-says-it-failed.md) had each completion that lost its answer list all of the service's pending calls, and 1,024 did so at once.

A completion now reads the few blocks since its first attempt, which tell of most calls. Those that still need the list share one reading of it.

`TestCompletionsThatLoseTheirAnswersTogetherDoNotEachListAllPendingCallsL3` in `client` shows it.
