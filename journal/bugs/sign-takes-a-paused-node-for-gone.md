# `settlement sign` took a paused node for gone

A model that read the code suspected it, and a test showed it. The command signed beside a stopped process, which could wake and execute the refunded calls. A node with a new key passed too.

**Cause.** Only an answer under the listed key counted as a sign of life.

**Fix.** It also refuses while a node's address takes connections. An address may have gone to another program or a proxy, so `--without` names such a node. A machine that is cut off still looks like one that is lost.

**Test.** `TestEachSurvivorSettlesOnTheArchivesWordOnceNoNodeRuns`.
