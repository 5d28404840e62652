# A relay that only surveyed made a lone honest one wait 75 s

It was a known limit of [prompts](../sweep-prompts.md): any survey told a node that somebody was sweeping.

A node cannot tell whether a relay carries, but it knows how often that relay's turn comes. A relay's surveys now count once in half that
time. The last relay alive surveys more often too, so whoever did so last is in every wave. The cost is more prompted sweeps when a small
part of a large roster is alive. Enough faulty keys to make up a fleet's rate of surveys still hold the prompts off.
`TestARelayThatOnlySurveysKeepsNoOtherFromBeingPrompted_R16` shows it.

Summonses have since replaced prompts, and no relay's word puts one off (`TestR16ManyFaultyRelaysKeepNoOtherFromBeingSummoned`). But a node can summon only the relays that attend it.
`TestR16ALastSoundRelaySoonFindsTheOneLedgerWhoseRelaysCarryNothing` shows what is left, as an expected failure.

A fix was weighed again, and not built. The sound relay has a stream to none of that ledger's nodes, and all who do are faulty, so nothing that exists can bring it the news.
Either it visits every ledger often, at a cost that follows the network's size while nothing waits, or the ledger's nodes dial all other ledgers to have their relays summoned.
The second would work. It is a new service between nodes, which needs a ration of its own, since any faulty node could use it to summon the whole fleet.
