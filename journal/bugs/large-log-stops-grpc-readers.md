# A large log stopped gRPC readers for good

An independent tester, a model, had one block log 100 KiB and then 4,050 KiB. Both came in one response of over 4 MiB, which a stock client could not get past.

The gateway added a log to a response before it looked at the size. It also went by the log's bytes, though a JSON value may take several times as many.

It now sends what it has first, goes by the encoded size, and gives as text a log whose JSON value would not fit. A single log within a few hundred bytes of 4 MiB still fits no response, which only the rules can prevent.

`TestNoResponseOfLogsIsTooLargeForAStockClient` in `internal/gateway` fails without the fix.
