# A newcomer's rotation before its admission shut its route

The manual admitted it, and an expected failure showed it on real processes. A newcomer joined, rotated, and was then approved under its new validators. No call between it and that member ended until its admin ran `peer reseal`.

**Cause.** The route's first segment has the rotation, and its seal is by validators that the member never trusted. A source ended each delivery at a rotation.

**Fix.** A destination has always taken a delivery that runs past a rotation, since the last seal's link covers all before it. A relay that finds a seal which the destination's root does not attest now names that root in its read.
The node then runs the delivery on to that root's first segment. It needs no new rules.
Resealing by itself was rejected: the source cannot tell which root a peer has, and a peer with the old one could not check the new seal.

**Cost.** One failed read for each such route. The relay and the newcomer's node need 0.8.0.

**What is left.** There must be a later segment, and all up to it must fit one delivery. So calls from before the rotation may still need `peer reseal`.
An empty segment after each rotation would end only the first of those cases, and was not built. The opposite case has [its own entry](members-rotation-shuts-a-newcomers-route.md).

**Tests.** `TestANewcomerThatHasRotatedGetsCallsOnceItIsApproved` shows the fix. `TestANewcomersCallOutlastsItsRotationBeforeItsAdmission` is expected to fail.
