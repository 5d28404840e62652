# The lines for dead peers filled a service's share

An independent tester, a model, had three services call three dead ledgers with large payloads. The first one's small calls to a sound ledger got `GATEWAY_FULL`, 15 times in 60.

A service may hold no more than is free. Its line had a third of the gateway, and the later lines left less than that.

Calls in line now count only against calls that would join one. So a gateway may hold twice its limit, if it has both full lines and a flood for its own ledger.

`TestTheLinesForDeadPeersKeepOutNoCallThatCanGoP5` shows it.
