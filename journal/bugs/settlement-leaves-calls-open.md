# `settlement apply` passed over a part with open calls

An independent tester, a model, found it. It exited 0 for 20,051 calls, of which 50 stayed open.

It looked only at the last call of each run, which was the leg of a deal that had ended since.

A part is now made if any of its calls or deals is open.

`TestAPartIsMadeWhileAnyOfItsCallsIsOpen` shows it.
