# How a document finds a sound path

**Problem.** Calls get past any number of faulty relays and hung members. Documents did not: nobody was [summoned](bugs/relays-are-never-summoned-for-a-document.md) for one,
a relay could [trickle](bugs/relay-that-trickles-a-document-is-kept.md) it, and [hung members](bugs/many-hung-members-stop-others-documents.md) held the places of sound ones. Only the choices in bold were built.

## Who calls for relays

| Option | Judgement |
|---|---|
| The node reads the ledger's wants | It cannot tell a want that waits for room, or for a store, from one that lacks a relay. |
| The gateway asks | A new message, and gateways of 0.7.0 would get nothing. |
| **The node, when fetches through it fail** | It sees every fetch, and has the roll. |

The first build summoned only once every relay at hand had failed. With four that hung, the gateway's patience had doubled to 8 s by then, and the call took 34 s. Summoning from the second failure on takes 9.5 s.

## Which relay is next

No hop can tell a slow relay from a slow peer, so nobody is judged.

| Option | Judgement |
|---|---|
| The gateway keeps the fastest path that it has tried | Its choice is a hash, which names another relay whenever one comes or goes. |
| Equal waiting time for each relay | After a long outage of the peer, a newcomer that hangs would get every errand until it had caught up. |
| A rest in proportion to the time lost | A relay that fails at once always has the shortest. |
| **Whoever failed or dragged last goes to the back** | A sound relay stays in front, and at worst all take turns. Success clears nothing, so a liar cannot buy its place back with small documents. |

Turns are fair only if they are equally long, so the gateway sizes a range by the last one's pace. Cutting every range after a fixed time would waste what is in a narrow link's buffers each time.

## Places

| Option | Judgement |
|---|---|
| A smaller pool for peers that are late | A peer that has recovered waits behind all that have not, for a minute each. |
| An errand that is silent counts for nothing | Behind a narrow link all are silent, so all would be let in, and none would finish. |
| A first place for each peer | It moves the limit to the gateway's 48, and a cut between continents has more. |
| **A probe for the manifest, which counts only against its peer** | It is 33 KiB at most, and any release can answer it. |

A probe has a patience of its own. With one for both, each quick probe would have halved the time that a part gets on a narrow link.

A receiver holds places too, at its sender's node. That is [a bug of its own](bugs/slow-receiver-stops-its-senders-documents.md).

## What it costs

Old and new ran in turn, on four cores of a busy machine, with one relay and two gateways on each side. These are the seconds from the first call to the last outcome.

| | Before | After |
|---|---|---|
| 1,000 documents of 10 KiB | 5.4, 64, 4.2 | 5.7, 5.7, 5.1 |
| 24 of 24 MiB | 3.2, 4.3, 2.6 | 3.6, 3.3, 3.1 |
| One of 512 MiB | 4.4, 5.6, 3.2 | 5.1, 3.9, 2.9 |

The run of 64 s was not traced. Twelve more of the new code took 3 to 11 s.
