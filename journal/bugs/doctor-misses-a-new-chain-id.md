# After a new chain ID, each member's doctor pointed at the other

An independent tester, a model, restarted a Cosmos chain from an export under a new ID, and ran `doctor` with each member's key. Each said to ask the other's admin to run
`doctor`, and blamed the relays or the encryption key. Only a relay's log had the cause.

Relays carry nothing that fails verification, so neither ledger hears of it. `doctor` passed over an attached ledger when it compared trust roots, since such a root moves on with each delivery.
It now compares the chain IDs in the two roots, and reports a wrong trust root with the commands that mend it. If it cannot read both, its advice names the line in a relay's log. The fix costs nothing.

`TestEachMembersDoctorSaysHowAChainIsTrustedAgain` failed without it.
