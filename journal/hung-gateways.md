# Leaving a gateway that hangs

## The problem

An independent study of `31ec329` paused a gateway, and a Go app's p99.9 became 12 to 13 s. The client waited 10 s for a call's answer. It could not wait less, since that
answer comes with a block, and a ledger may be slow. The bench's load had other code, and left after 4 s, when its connection's pings failed. So the bench did not show what apps met.

## Options

Only the chosen one was built.

| Option | Judgement |
|---|---|
| A shorter patience, learnt from earlier answers | A slow ledger looks like a hung gateway, so all calls are sent twice just when that hurts most. It does nothing for streams. |
| Send every call to two gateways | It doubles the bytes in blocks. |
| Follow a second gateway's heights | It needs no timer, and would find a gateway that lags. But with blocks on demand, a call that is stuck in a gateway causes no block. |
| HTTP/2 pings every 150 ms | The cheapest probe, but Go fixes their spacing for a connection's life. 8,000 idle apps would send 50,000 a second. |
| `Info` as the probe | A request turns its connection's [dozing](gateway-batching.md) off for a minute. |
| **An empty call stream, on which the app asks for the plan** | Chosen. Gateways of `31ec329` answer it too. |

Probes follow work. One goes after a silence of half the time since the app last had any, and of 150 ms at least. An idle app sends none.

Silence alone moves nothing. Another gateway, asked later, must answer first, which rules out a paused app, its own dead link and a slow ledger.
An app's own load may still make each gateway slow in turn. So a move doubles the wait, and ten quiet seconds halve it. The price is that a second real hang within that time takes longer to leave.

That was not enough. With `cpu-flood.toml` and `cpu-halved.toml` on a starved machine, apps left a sound gateway on 6 and 5 of 8 ledgers, since the idle gateway always answered first.
So an app that has lately been refused for load waits 2 s. Those runs were not repeated. A move can still come before the first refusal.

## Workers

A copy whose gateway was lost kept its pairs for 4.5 to 4.9 s, until blocks had shown nothing of it. But the copy knows that it has moved, so its new stream now names the old one.
For a crew that is a `Leave` and a `Join` in one batch, and a lone copy no longer stands by for its own signs of life. No rule changed. This was tested, but not timed alone.
A copy that dies with its gateway is [found by the next block](crews.md#a-copy-that-dies-with-its-gateway).

Standbys and crews counted blocks as their clock, which a burst of blocks on demand would run a hundred times too fast. They now count no more blocks than intervals have passed.

## Results

`experiments/gateways/hang.sh` pauses the gateway in use on every ledger at once, twice. Workers serve 40% of the calls. These are single runs on a machine whose other programs kept over 20 of 32 cores busy.

| | p99.9 in calm, and around each pause, s |
|---|---|
| Blocks of 750 and 1,000 ms, at fixed slots | 3.1, 4.0, 4.2 |
| Blocks of 200 ms, at fixed slots | 0.9, 1.3, 1.2 |

No call was refused or expired. A worker's call waits for four blocks, so with blocks of a second, one that misses a single block is past 4 s.

A later build ran beside `31ec329` at a load average of about 300, where even calm calls took 10 s. With slow blocks it lost none of 23,800 calls, and `31ec329` had 3,024 refused, expired or stalled.
With blocks of 200 ms it had 7,454, some of them before any pause, and `31ec329` had 47. The suspect was moves for mere slowness, and that was wrong.
Three benches shared four cores, with no pause: this build, the same with moves turned off, and `31ec329`. No app moved at all, and they lost 12,538, 12,292 and 4,912 of 23,600 calls.
Two thirds of the new build's losses were refusals by its own ledgers' admission, which began in the first seconds, while blocks took 0.3 s to attest. It also got 1.1 cores against 1.5. On eight cores none of the three lost a call.

The bench's own `gateways:N` draws at random. In the first trial it took both gateways of the hub, and p99.9 was the length of the pause. No client can help that.
