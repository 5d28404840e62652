# A webhook's replay rolled back new calls

An independent tester, a model, started a connector from block 1 after 6,000 calls. A new call stalled without being offered, since its pair took no
offer while it was behind.

Such a pair now takes an offer after every three deliveries. The connector cannot tell repeats from verdicts that the service has lost, so
a start with `--from-block` [holds offers again](restored-service-gets-offers-during-its-replay.md), and this applies to any other backlog.
`TestANewCallIsOfferedWhileOldVerdictsAreDelivered` shows it.
