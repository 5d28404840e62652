# A call stalls while its gateway reads it

`TestA3AWorkerThatDoesNotReadAttachmentsIsOfferedNoCallThatHasAny` failed once in CI: the sound call behind a stalled one stalled too, under a limit of 1 s. It took 2.56 s, where 1.5 s is usual. 1,088 reruns passed.

A stall ends its pair's round, so the next call must be read and offered again. A stream took the pair for up to date as soon as that read had begun. Its sweep then saw a call that had been offered and was in no run,
took it for one that the worker had left out, and asked for its stall in the new round. So a read that took a limit rolled back a call that the worker had answered at once.

A call now counts as left out only in the round in which it was read. The fix costs nothing. `TestACallDoesNotStallWhileItsGatewayReadsItW6` in `internal/gateway/offer` shows it.

It is not proven that CI met this cause, since its logs time no read. It is the only one found that fits, beside a pause of a whole second in the gateway or the worker, after which a stall is right.

| Guess | Why not |
|---|---|
| A race between blocks, reads and votes | 200 runs passed, with sleeps of up to 128 ms at fifteen places in gateway and client. |
| A disk that held up the blocks | The source's 64 blocks were all on time, and a simulated ledger cuts only eight ahead of its disk. |
| A starved machine | The same 64 blocks. |
