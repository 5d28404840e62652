# The Go client's patience never came back

An independent tester, a model, cut a gateway from its ledger four times, with healthy calls in between. The call in flight went to the other gateway after 10, 20, 40 and 80 s. That would have gone on to three hours.

Patience doubles at each silence, so that a slow ledger gets its answer in. The stream of calls is retried by one loop for the client's whole life, and nothing lowered it. The other streams had the same for their first response.

Each answer now lowers it to four times the wait for that answer, and never under `Config.Patience`. Going straight back to that would have cost a slow ledger a resend after every pause.

That [made ledgers with long blocks resend](long-blocks-make-the-client-resend.md), so on the stream of calls only a block's first answer now counts.

**Cost:** nothing else that was measured. The stream reads the clock once for each response.

`TestQuickAnswersBringPatienceBack` failed without the fix. `TestASlowLedgerKeepsThePatienceThatItNeeds` holds the other side.
