# A node from its kit never signed once off-site blocks were back

Two testers, both models, gave up off-site blocks in an outage, replaced a machine from its kit, and turned them on again. That node said that it had its former settings, and two such nodes halted the ledger.

A closed gate was opened only by a node whose `gates.json` said that it had left one, and no kit has that file. A gate that was left for no archive is now opened by its validator on any machine, once its start is over.
Until then it spares no wait, so an old copy of the ledger must still hear the members, as any ledger with no fence must.

`TestAValidatorThatGaveUpItsGateReturnsOnAnyMachineOnceItHasStarted` shows it.
