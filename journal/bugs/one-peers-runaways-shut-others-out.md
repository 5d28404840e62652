# One peer's runaways shut a module's other peers out

A tester, a model, had one peer save 400 calls that each ran out of fuel. Of another peer's 1,250 small calls, 981 were refused and 30 expired.

Each runaway was charged half of the service's fuel for the block, so two ended its work for every route. Under rules 8 two of them end only that peer's. The service is charged a sixteenth for each, so that many peers
cannot make a block slow. Eight peers whose calls all run away can still use it up.

`TestM3OnePeersRunawaysLeaveTheServiceToItsOtherPeers` in `broker` shows it.
