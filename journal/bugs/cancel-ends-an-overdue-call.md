# A cancel ran Abandon again for an overdue call

Two independent testers, both models, found it. A contract had declined to abandon a call at its deadline, and a later cancel rolled the call back before the officer could complete it. If the handler had hung and been skipped,
the cancel hung the ledger again.

`cancelDeferred` did not look at whether the call was overdue.

Rules 6 pass over such a cancel. A skip at a cancel makes the call overdue too, so the deadline does not run the handler again. The caller can no longer end such a call, and the destination's admin now can.
See the story "cancel of an overdue call" in `broker/golden`.
