# A stall of the disk rested a sound service for good

An independent tester, a model, held up a node's reads for 20 s while a sound `Callback` was in `Get`. The node [rested](../resting.md) the service. A `Callback` has no deadline, so that never ended, and doctor's cure would have waived a sound payment.

The watchdog counted time asleep as the handler's own, wherever it slept. The broker now tells it when a handler is reading the state, and only CPU time counts there, so an endless loop of reads is still caught.
One read that hangs does not even name the handler as stuck. A thread that waits for memory that is swapped out counts as held up too. A node that starts afresh to follow another block blames no run that the machine has held up.
This costs two atomic additions for each read.

`TestOnlyAHandlersOwnTimeMakesItASuspect` shows it.
