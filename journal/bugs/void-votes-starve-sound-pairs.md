# Void votes starved a worker's sound pairs

An independent tester, a model, had five `Vote` handlers outlast their calls in a worker with a concurrency of 8. Each pair had a next call. Three hands were free, yet a sixth pair was offered nothing.

The Go client lets a pair's next run wait for the void one without a hand, but the gateway's desk gave each of the two a place. A pair now takes one place, also in judging whether the worker is swamped.

The cost is that a worker which runs both at once is sent one more run ahead for each void one.

The test is `TestAPairTakesOnePlaceHoweverManyOfItsRunsAreVoidW5`.
