# Roots set by hand, and what evidence proves

## An old rotation undid the runbook

A reseal has the present validators attest old segments. If one held a rotation to keys that were later stolen, the
destination followed it, and then executed a forged call. An earlier test had recorded this as an inconvenience.

| Option | Why not |
|---|---|
| Ignore rotations until the route names the root set by hand | A root that was only registered wrongly is never named, so later rotations would be lost. |
| Put the former root in the rotation | Segments that already wait have none. |
| Prove the block's rotation statement with each such delivery | A second proof in the delivery format. |

Chosen: a reseal has its own domain, and only the last segment's rotation, under its first seal, is followed. That
made a reseal in a rotating block harmful, so such a block reseals nothing.

## An honest delivery passed as evidence

| Option | Why not |
|---|---|
| Keep each delivery's proof, to show two seals for one segment | A write for each delivery, and it covers forks only. Most freezes are judged against counters. |
| Never exit 0 for evidence | The peer could not tell a real freeze from a made-up file. |

Chosen: the block that freezes states it, with the seal's hash and the cursor. It costs nothing until a freeze.
It proves that the freeze happened, not that it was deserved, and `verify` says so.
