# A run of offers with documents was over 4 MiB

**Found by** an independent tester, a model.

**How it showed.** 1,024 calls of 3 KiB with 16 documents each came in one response of 4,325,420 bytes, which a stock gRPC client refuses each time. A source under rules 8 refuses such a backlog, but one under rules 7 does not.

**Cause.** A run's 3 MiB counted only payloads and deals.

**Fix.** They count attachments too. The largest response then had 3,049,772 bytes. It costs nothing.

**Test.** `TestARunOfCallsWithDocumentsFitsAStockGRPCClient`.
