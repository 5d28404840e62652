# The webhook connector ignored an early block

An independent tester, a model, put an HTTP service's data back, and gave `--from-block 1` as the manual advised. The connector still had its file, so
three executed calls never came again.

The flag now always goes back, and drops the spooled requests that will come again. Remembering the last flag would not do, since a second restore may
give the same one. A flag that is left in a unit costs that replay at each start.
`TestAnEarlyBlockBringsAllAgainInOrderThoughTheFileIsKept` shows it.
