# A starved network was thought not to catch up

[Earlier runs](../overload.md#starved-machines) of `starved.toml` fell to under 2,000 outcomes a second, and each was stopped before it had drained. So it was run to its end: 420 processes,
confined to two cores 6 s into a load of 50,000 calls a second, and never released. Other programs used those cores too.

| Seconds | Outcomes a second | What the cores do |
|---|---|---|
| 15 to 135 | 400 to 4,400 | Gateways refuse calls and serve withdrawals, one to a request. Each route's proof is checked for a few calls. The load generator is up to 80 s late, so calls keep coming. |
| 150 to 290 | mostly 5,000 to 11,000 | The backlog of 1.3 million saved calls drains. |
| to 353 | none is left | Clients learn that the rest were refused. |

Of 2.8 million calls 1.46 million were refused, none was left open or expired, and the checker found nothing. That took `drain_s = 480`. With the scenario's own 180 s, which stays, a first run ended with 554,000 calls still draining at a like pace.
A third of the network on one core, at three times what it carries, drained 50 s after its load.

So it does catch up, and nothing was changed for that. The fall in rate is real, and remains: gateways take calls until their ledgers' first late blocks, and refusing costs CPU. Withdrawals in batches
would help, and are a change to the API. The first run did find a sound [query](handlers-and-queries-that-never-return.md) blamed for the machine's delays.

A guess that the nodes ran 32 threads on their two cores was wrong: the launcher gives them two. The reports of silence under disk pressure, and of an exit with status 2, were not met, since these runs kept their data in memory.

`TestAStarvedNetworkCatchesUp` runs a small network on one core. It guards this, and never failed.

`TestAStarvedLedgersGatewayTakesNoMoreThanItsClientsWaitFor` shows how the fall begins, on a clock of its own. Offered five times its rate, with blocks 4 s apart, a gateway refuses nothing for 12 s,
and by then holds 36 s of work. It does not show the CPU that resends and withdrawals then take. Refusing sooner is no safe fix: until late blocks have come, an overload looks like
[a falter](faltering-ledger-is-refused-as-overload.md) or [an outage](two-short-outages-are-refused-as-overload.md), and refusing for those were bugs. Nothing was changed, so it costs nothing.
