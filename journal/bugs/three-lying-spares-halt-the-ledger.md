# Three lying spares halted four sound validators

An independent tester, a model, had three spares report a great height. Every validator went off to copy the state, and no call was saved.

**Cause.** A node whose validators' keys may all have changed goes by the count of nodes. That allowed for only as many lying spares as validators.

**Fix.** While a quorum of its validators is in touch and within reach, a node believes no such claim without the attestation of a later block.

**Test.** `TestNoNumberOfSparesSendsAQuorumOffToCopy`.
