# A restarted relay reached nothing once every node had moved

The manual admitted it, and a model that listed the known bugs raised it again. A relay followed each move while it ran. After a restart it dialled only the addresses in its file, for good.

**Cause.** It kept records only in memory.

**Fix.** It notes them in a folder that only relays read. At a start it treats them as a stranger's word: a note counts under a record key that the relay already knows, or if the nodes that it lists prove to be in office.
To keep them as nodes and gateways do would have let a record that no ledger of this machine had approved pass for approved.
Only CometBFT nodes can prove that, so for another ledger the relay's machine needs the member's present record key, from `member fetch`. `TestARestartedRelayFindsTheMovedNodeOfAnotherEngine` shows that as an expected failure.

**Cost.** A relay now writes a small file for each record, and logs an error if it cannot. It still needs none of them to run.

**Test.** `TestR20ARestartedRelayFindsNodesThatHaveAllMoved`, and `TestARelayOnItsOwnMachineCarriesAfterEveryNodeHasMovedAndItHasRestarted` on real processes.
