# A new gateway exited when it was added

An independent tester, a model, followed the manual. `gateway add` published the record, the waiting gateway started, and the ledger refused it, since its key was registered only next.

The command now checks the new list, registers the key, and then publishes. It costs nothing. See `TestAGatewayIsRegisteredBeforeItIsPublished`.
