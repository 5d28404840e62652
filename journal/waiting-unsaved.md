# Waiting unsaved

A call that would not end in time waits at its gateway, where its timeout does not run. [Admission](../docs/internals/admission.md) has the rule.
