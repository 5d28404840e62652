# An archive's outage stopped a connector that restarted

An independent tester, a model, restarted a quiet service's connector while the archive was down, and its calls stalled. Idle cursors were stored
every 256 blocks, nodes keep about 160, and a stream reads its cursor's block.

Connectors and Go workers now store an idle cursor every 32 blocks, which costs eight times as many such writes. One that has been stopped for longer
than nodes keep blocks still needs the archive.
`TestAQuietServicesCursorsStayAmongTheBlocksThatNodesKeep` shows it.
