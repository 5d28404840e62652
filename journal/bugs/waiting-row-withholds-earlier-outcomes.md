# A row that waited withheld the outcomes of earlier rows

An independent tester, a model, put a deal with an absent ledger behind a payment. The payment was settled, but its row got neither index nor outcome,
and no problem showed. A page's answers were recorded only once its last row had one.

Answers now wait 100 ms at most for those behind them, and a page also ends where the client has no room. A row that has waited 15 s is a problem. The
client gives no event for backpressure, which it waits out by itself.
`TestARowThatWaitsForRoomWithholdsNoEarlierAnswer` shows it.
