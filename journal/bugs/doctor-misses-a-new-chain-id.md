# After a new chain ID, each member's doctor pointed at the other

An independent tester, a model, restarted a Cosmos chain from an export under a new ID, and ran `doctor` with each member's key. Each said to ask the other's admin to run
`doctor`, and blamed the relays or the encryption key. Only a relay's log had the cause.

Relays carry nothing that fails verification, so neither ledger hears of it. `doctor` cannot tell this from a missing relay, and still does not. For a stuck route with an
attached ledger at an end, its advice now names the line in a relay's log, this cause, and the commands that mend it. The fix costs nothing.

`TestEachMembersDoctorSaysHowAChainIsTrustedAgain` failed without it.
