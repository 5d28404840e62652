# A peer's `verify` refused a true proof after nodes had moved

A model that tested the operator's tools found it. Two of four nodes moved while the peer was down. Its `verify` then said "NOT proven", though every validator was up.

**Cause.** It asked only the addresses in its own ledger's record, where no quorum was left, and ignored the later record in their answers. So did `trust`, `member list PEER`, `peer raise --send` and the surveys of peers.

**Fix.** All of them use `Ledger.Seek`, which follows later records by the loop that already found a command's own ledger. The new nodes count only by the seats that they prove. It needs one listed node that still answers.

**Test.** `TestVerifyFindsNodesThatHaveMoved`.
