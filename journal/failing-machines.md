# A machine that takes a gateway and a copy with it

## The problem

Copies of a worker use one gateway until it fails, and one of them usually shares its machine. When that machine fell silent, the other copy left the gateway after 0.25 s. Its next gateway then waited
1.75 s more for blocks to show that the first copy was gone too. No scenario on one machine had both fail together, so `scenarios/worker-failures.toml` was written.

## Options

| Option | Judgement |
|---|---|
| A copy that has lost its gateway summons all the others | It takes out idle and slow copies at sound gateways. |
| The gateway sends each copy a list of its neighbours | It needs a message at each join, and a field to send the list back. |
| **A gateway names its copies in sequence, and the copy says `lost_gateway`** | Chosen. `replaces` then tells the next gateway who the neighbours were. Two gateways' names collide as rarely as before. |
| The next gateway infers that from a foreign `replaces` | A client moves on after any failure of a stream, so sound neighbours would be taken out. |
| **A shorter wait for a copy at any other gateway** | Chosen too, since copies may be spread. It is three blocks of 200 ms where it was seven, and grows with the gaps that such copies leave, and after each summons. |
| **That wait counts blocks as well as time** | Chosen. At full size some hubs' blocks took 1.5 s, and a summons by the clock could overtake a sound copy's queued votes. This was found by reading, and the trial's logs do not say whether it happened. |
| Two blocks | A slow call's sign leaves 200 ms after a block, so a sound copy would have under 0.2 s to spare. |
| The heir votes in the block that moves the pairs | It would save one block of 200 ms. The heir's round must be foretold, and its ballot void if the old copy's last votes land first. Not built. |

Taking out a live copy voids its votes on their way, and it joins again. That costs time, and no answer rests on it.

## What it gains

With seed 71, on four cores of a busy machine, p99.9 around the machine's failure fell from 2,214 to 808 ms. It was 607 and 608 ms in calm. That was an earlier form of the scenario.

What is left is the time to notice, the block that moves the pairs and the block with the heir's votes. Only the second could go.

A copy that hangs within 20 s of being taken out is still allowed 0.8 s, and p99.9 was then 1,386 and 1,397 ms. That keeps a starved copy from being taken out again and again. A copy that has lost its gateway no longer pays it.
