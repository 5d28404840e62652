# Idle connections to the consensus port halted a ledger at its next restarts

An independent tester, a model, kept 1,000 silent connections open to each node's consensus port, and restarted two validators. No call
settled in 91 s. A node stopped accepting at 64 spare connections and gave each some seconds to greet, so a peer gave up while it was
still in the kernel's queue.

The port now uses the same listener as the others: it always accepts, and at the bound closes the oldest connection that is not a peer's.
The bound is an eighth of the descriptors, up to 8,192, so a flood must open that many during one handshake to break it.
`TestIdleConnectionsKeepNoPeerOut` shows it.
