# `up` restarted a removed gateway for ever

An independent tester, a model, removed a gateway that ran under `ferry up`. It ended, and failed at every start after that.

`up` read the network file for newcomers, but not before a restart. It now waits while the file leaves the process out, so one that is added again also comes back.

`TestUpLeavesARemovedGatewayStoppedUntilItIsAddedAgain` shows it.
