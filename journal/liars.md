# A validator that lies, and a checker that doubts a stall

## Stalls

The checker took any `stalled` verdict on a worker's call, since a worker may be away. A broker that stalled them all passed,
and was quicker than the real one. The checker now replays each pair's verdicts against the destination's block times.

- R5 needs the time at which a call reached the head of its pair. For a worker that is exact, from the blocks' offers and the
  verdict before. Nothing announces a contract's call, so the bound there is two blocks before the source saved it, and the
  call must have asked to stall for longer than the limit, or send a follow-on call.
- W4's margin depends on whether the worker was voting, which no block shows. The checker grants the margin after every
  expiry once the worker has been shown a call of the pair, so it accepts a little more than the rule. The worker's record of what
  it was shown first lay on its disk. `worker-storm.toml` wipes that, and 123 sound verdicts were called wrong. It now lies beside it.
- The limits and the interval come from the scenario. Read from the ledger, they would be the suspect's own word.

## Where the liar stands

| Option | Why not, or why |
|---|---|
| A proxy with the node's keys | Not built. The node knows callers by their TLS keys, so the proxy would need every caller's key. `validators:serving` is known only at the moment, so every node would sit behind one from the start, and the calm window would measure proxies. |
| More of `--allow-faults` | Not built. It puts lies in the product. |
| Two hooks in the context, round the services and the consensus lane | Chosen. No file or flag reaches them, and a test in one process uses the same liar. |

An answer that the liar has no story for is garbled by reflection. So the history and sighting services, added after it, were lied
about with no change to it.

## What the first liars got wrong

- **It gave itself away.** At first it dropped batches in nearly every way of lying. Gateways left it for that within a turn,
  and one run of `liars-small` passed against gateways that verified nothing. Now it drops in half of its turns.
- **It spoiled one span.** Its squat on the first span was never replaced once nodes had places of their own, and it waited
  for that: five false spans in `liars`. It now overwrites every node's place, and wrote 22 to 28.
- **Two proposals cost almost nothing.** What it does with its turn matters more. These are one run each of two ledgers with
  four validators and 500 ms blocks, side by side, with the same plot at every turn.

| Its turn | Mean excess, ms | Lost slots |
|---|---|---|
| Two proposals | 38 | 0 |
| An empty block, for all | 300 | 0 |
| A draft, and no proposal | 229 | 12 |
| A transaction that nobody has | 510 | 12 |

The last two lose three slots a turn, and were passed over after two turns in a row. But one good turn cleared the count. A liar
that makes an empty block at every other turn was never passed over: in `liars` the mean excess was 982 ms, with 126 lost slots.
With a miss remembered for 16 turns it was 373 ms and 24, in a run beside it. Nothing stops the empty blocks.

## Before gateways verified

`liars` ended a few seconds into the lying, because one false refusal made a gateway exit. So did a false block time, and a false
result ended workers. With the lies that ended a process taken out, the checker found 12,295 violations and 657 unresolved calls in
600,791: misinformed clients, two indices for one key, and workers that committed calls which nobody made.

## What it does not do

It deletes and overwrites no part of the archive, which a bucket's own rights must prevent. Liars do not collude, and its draws
follow the node's key, which no seed fixes.
