# What only a webhook's service can decide

Three faults had one shape: the connector assumed something that only the HTTP service knows.

## Whether it can take the verdict

A model recreated a service with a limit of 100 KiB on a request. It accepted a document of 52 kB with a result of 16 kB. The offer had 99,671 bytes and the verdict 126,663, which got 413 for ever.
The caller was told `executed`, and the service never was.

| Option | Judgement |
|---|---|
| Stop escaping `<`, `>` and `&` | Done, and that verdict now has 68,411 bytes. A verdict is still larger than its offer, and a peer chooses the size. |
| A flag for the limit | Its default would be wrong for somebody, and a proxy may have a limit that the operator does not know. |
| After a 413, leave out payload and result | A released service would do its work with an empty payload. |
| **Repeat the offer, padded to the verdict's size, before the vote is cast** | Chosen. Services must take repeats anyway, and JSON allows the spaces. |

The connector remembers the largest request that was taken, so a repeat comes only with a new largest verdict. This cannot help if the limit is lowered between vote and verdict, or differs between a service's replicas.
Nor can it try an outcome's result, or a completion's. Those requests are kept until the limit is raised.

## Whether an offer is late

A paused copy's offer can arrive after another copy's later one. On 48 pairs, 4 to 19 reserved out of order. [Four designs in the sender](bugs/webhook-offers-cross-between-copies.md) each gave up sound calls, and none can recall a request that has left.
The index already serves as a fencing token, so the service now keeps each pair's highest, at the cost of one row. With that rule no pair of 48 was out of order, in one run.

A rule that is seldom exercised gets left out, so `ferry connect check-webhook` exercises it. The check uses a new pair each time, since a high index on a real pair would refuse real calls.
It ends with a sound offer, because a service that is out of stock refuses a late offer too. Its test breaks each of six rules in the example, and expects that rule to be named.

## Whether it wants deals

An `accept` prepared a leg, so a service that had never heard of deals held reservations past their deadlines. The connector now refuses legs unless it has `--deals`.
A separate vote of `prepare` would need no flag, but the service would already have reserved by the time that it failed to give it.
