# A late `upgrade --cancel` said "already so"

An independent tester, a model, called off an upgrade just after its block. The command took "none is planned" for success.

It now notes the versions from which it calls a plan off, as a removal notes its name. With no plan it succeeds only if those are still in force. It costs nothing. See `TestCallingOffAnUpgradeCanBeRepeatedButNotOnceItIsInForce`.
