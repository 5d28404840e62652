# Upgrading from the real last release

Stored data shows that a build opens what an old one left. It cannot show that the two work together, which is most of an upgrade.
So `TestTheLastReleaseUpgradesUnderLoad` builds 7ef977a from the repository's history. That took 15 s and 50 s of CPU on a busy
machine, and the whole test takes about 90 s. A stored binary was not tried: it would add a large file for one platform.

## The first version passed, and proved less than it said

It waited until the archive had four spans, and then replaced every disk of a ledger. We took that to mean that early blocks came from
the archive. A check of the logs showed otherwise: an empty node compared span 1 with its own blocks, so it had them. A node deletes
its history a 16 MiB file at a time, and the test had never filled one.

Large calls to a service that does not exist did not fill it either. Large results did. The test now waits until each node has deleted
its first file.

## What it then found

| Fault | Cause | Fix |
|---|---|---|
| An empty node of this build, beside two of the last release, voted but never answered. | It needs over a third of its siblings to vouch for a span, or all to say that they cannot. Old nodes lack the method, which counted as silence. | That answer counts as "cannot", and the span's attestations decide. A liar could already say so. |
| A new node with no `archive.key` logged each earlier span as a wrong copy. | A manifest that it could not open counted as false. So did a sibling's pin with no summary. | Both are passed over in silence. |
| In one run, an empty node said that the archive had a false attestation. | It was still fetching the proof of the rotation that names the block's validators, and any failure to verify counted as false. | That failure is only tried again. |

## Tried once, and left out for time

Both builds' `show`, `status`, `doctor`, `rotate`, `reencrypt`, `rekey`, `relay add` and `trace` ran on a ledger with none, two, three
and all four of its nodes upgraded, and then under rules 3. None failed. The test keeps a rotation by each build on a mixed ledger.
