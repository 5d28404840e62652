# A refused client held 32 MiB of a node on each connection

An independent tester, a model, went on sending a large message after its call was refused, and then a byte every 10 s. The reader
buffered a message before it looked for its call, and any byte counted as life. 48 connections took 1.6 GiB.

The reader now drops the bytes of a call that is over or of a message over [its claim](../callers-accounts.md), and ends a connection whose
message falls behind 4 KiB/s. Unread pongs could hold 8 MiB in the same way, and now hold 32 KiB. The cost is that an `Exchange` carries at
most 1 MiB of records.

`TestAMessageOfACallThatIsOverTakesNoMemoryAndMayNotTrickle`, `TestUnreadPongsTakeLittleMemory` and `TestAStrangerMaySendLittle` show it.
