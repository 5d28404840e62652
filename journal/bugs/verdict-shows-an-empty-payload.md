# `verify` showed an empty payload that the proof did not hold

An independent tester, a model, found it with a worker's call that was deferred and completed. That verdict has a result and no payload, and `verify` printed both whenever it had either.
A verdict does not say whether a payload was empty or left out, so `verify` now prints only what is there. It costs nothing.

`TestAVerdictWithNoPayloadProvesNoEmptyOne` fails without the fix.
