# How the load is offered and judged

## The problem

Latency runs from a call's scheduled send, and the target is that 99% of calls make the first possible
block three times. With 1 s blocks, each millisecond that the generator adds costs 0.1% of calls, a
tenth of the whole allowance. The generator also shares its cores with 420 processes, and must hold up
to 25 million calls.

## Calls are drawn before the start

Each ledger's calls come from a seeded stream of their own and go into pointer-free arrays before the
load starts. While it runs there is nothing to draw and nothing for the collector to walk. The same
split lets each of several machines draw only its own ledgers' calls. Drawing 25 million took
about 8 s of CPU, and left 1.4 GiB resident.

Offered 500,000 calls/s for 12 s on 60 ledgers, the generator cost 3.8 µs a call. That run was past the
network's ceiling on a shared machine, and the generator's p99 lateness was 3.9 s. The report could not
say whether it was starved of CPU or blocked by gateways that had stopped reading, so it now gives the
longest write as well.

## The tick

Every batch wakes a gateway, so a short tick is charged to the gateways' CPU, and a long one to
latency. Six ledgers with 1 s blocks, 4,500 calls/s for 30 s, 135,215 calls. It was one run of each,
all five at once, while other programs used 23 of the 32 cores, so the tails are the machine's:

| Sending | Missed the first block | Late at p50 | Gateway CPU a call | Generator CPU a call |
|---|---|---|---|---|
| 0.25 ms tick | 301 | 0.55 ms | 118 µs | 60 µs |
| 1 ms tick | 311 | 0.94 ms | 104 µs | 56 µs |
| 2 ms tick | 414 | 1.34 ms | 94 µs | 50 µs |
| 5 ms tick | 537 | 2.64 ms | 69 µs | 38 µs |
| held against the ledger's planned cuts | 289 | 0.69 ms past the hold | 22 µs | 15 µs |

The first version had only the tick, on the guess that 2 ms would gather useful batches. It does not: a
ledger at the peak sees under two calls a tick, and the gateways cost 87 µs a call. No tick is good at
both columns. Holding calls by the Go client's own rule is, so it is the default. `clients.hold = false`
with `--tick` measures a client that does not.

## Hot pairs are not lanes of one service

They were at first. In a ten-minute partition, on 10 ledgers with the full 1,000 calls/s of hot traffic,
82,171 calls were refused: ten pairs of one service had filled that service's half of the route's
window (R8). The refusal was right, and the cause was the harness's choice of names. Pairs now take
different services first, and `services = 1` asks for lanes.

## What a fault excuses

A fault on a ledger excuses its routes until its backlog has drained, and a record does not say which
late calls were backlog. The first rule took every call that met the fault and missed its floor. About
1% of calls miss anyway, so on a busy route even an instant fault, such as a rotation, bought a further
round trip of excuse. Now only a call that was waiting for a missed block during the fault extends it.
The catch-up time keeps the wide rule, so that both figures err against the system.

## Cuts by proxy

Packet filters need root, so `partition` and `slow` go through TCP proxies. Proxying every link would
put the harness in the path of the figures it reports, and 300 relays and 60 ledgers make 18,000 links.
So only the links that a fault concerns are proxied, by giving those processes a network file with other
addresses. A proxy's kernel still acknowledges keep-alive probes, so a cut is harder to notice than a
real one: only HTTP/2 pings find it.

## Forgers have keys of their own

`bad_input` first borrowed an honest relay's key. A ledger allows a key four streams, so the forgers and
that relay closed each other's for the whole run, and two seeds of the storm had a p99 excess of 7 s
that was the harness's doing.
