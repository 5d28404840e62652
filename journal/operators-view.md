# What doctor and the console are told

## Troubles that only a process knows

`doctor` judged a network by whether its counters moved. So a node that refused every call for lack of disk gave "0 problems", an
expired trust root read as a missing relay, and nothing warned beforehand.

| Option | Why not, or why |
|---|---|
| `doctor` reads each process's metrics | Their addresses are in no network file, and are on loopback by default. Not built. |
| Fields on `RouteStatus` | Clients compare that message whole between nodes, so old and new nodes would disagree during an upgrade. Not built. |
| Each node lists its troubles beside its routes | Chosen. One function feeds `doctor`, the console and one metric, so they agree, and a block pays nothing. |

A gateway has no link for admins, so its certificate's end goes in a header of its health check. The date is public anyway.

**When to warn.** A trust root does not state its period, and a fixed notice would always fire on a chain with a short one. A peer renews
after a third of the period, so the warning comes when a route has been quiet for longer than its root has left: 4.7 to 7 days ahead, of 14.
Coins are judged by the rate of the last hour or two. The first version kept that rate across a payment. In the test, a withdrawal
then looked like spending, and the warning outlasted the refill. A payment now starts the measure afresh.

An overloaded gateway and an archive that lags are left to the alerts. The first passes by itself, and the second shows as a filling disk.

## "Not live" with four tabs

The server held each request until its next reading, which takes 5 s while a ledger is paused. A browser's tabs share six connections,
and each tab held two, so requests queued in the browser past the page's 12 s. A longer wait or one request for each tab would only have
moved the limit, and neither was built. The server now answers at once from its latest reading, and pages ask every second.
A test keeps eight tabs live beside a paused ledger.
