# Calls that were saved without long places blocked others

A tester, a model, found it on real processes, in the unreleased change that let [handlers insist](../insisting.md). Of 200 deals that Callbacks made, 168 expired: each window was full of prepared legs whose other legs
waited for a place. One long call that waited for a place closed its pair to ordinary calls, and thirty closed the route to other services' long calls.

The cause was that a long call could be saved without its place. That is undone: a call takes its place, and a deal all of its places, as it is saved.
`TestR8DealsThatHandlersInsistOnNeverWaitForEachOthersPlaces` and `TestL6ALongCallThatFindsNoPlaceKeepsNoOtherCallOut` show it.
