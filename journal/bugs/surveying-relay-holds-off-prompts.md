# A relay that only surveyed made a lone honest one wait 75 s

It was a known limit of [prompts](../sweep-prompts.md): any survey told a node that somebody was sweeping.

A node cannot tell whether a relay carries, but it knows how often that relay's turn comes. A relay's surveys now count once in half that
time. The last relay alive surveys more often too, so whoever did so last is in every wave. The cost is more prompted sweeps when a small
part of a large roster is alive. Enough faulty keys to make up a fleet's rate of surveys still hold the prompts off.
`TestARelayThatOnlySurveysKeepsNoOtherFromBeingPrompted_R16` shows it.

Summonses have since replaced prompts, and no relay's word puts one off (`TestR16ManyFaultyRelaysKeepNoOtherFromBeingSummoned`). But a node can summon only the relays that attend it.
`TestR16ALastSoundRelaySoonFindsTheOneLedgerWhoseRelaysCarryNothing` shows what is left, as an expected failure.
