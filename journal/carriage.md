# Carriage: what a route's block costs on its way into the mempools

## The problem

A route's block cost 2,150 µs on four validators, against a roofline of about 750. On 24 ledgers that all call each other once or
twice a block, headers took 16% of the validators' profile and the lane for transactions 21%, most of those headers included.

The machine's load was 60 to 300 on 32 cores, and CPU a call swung by more than any change here gains. So I counted events with a
throwaway patch, and compared a profile's rows with the driver's row, which none of this touches.

| Price on that machine, µs | |
|---|---|
| One signature alone; with its key expanded | 40; 35 |
| Each of 3, 6, 24 and 48 in a batch | 28, 24, 22, 21 |
| A header, alone and among 16 (`BenchmarkHeaders`) | 101 and 61 |
| A small message, at both ends | about 80 |

The roofline for this part is one message in, one batched header on each validator, and a share of the runs: about 380 µs.

## What each change gains

Events for one block of a ledger, on all its nodes and relays. There are 24 ledgers with 1 s blocks, so 22 deliveries.

| | Before | Holding | Heads' ages | Tacit deliveries |
|---|---|---|---|---|
| Writes of deliveries between nodes | 67 | 29 | 27 | 27 |
| Headers checked alone | 94 | 42 | 41 | 41 |
| Headers checked in batches, and the batches | 0 | 53 in 16 | 53 in 15 | 53 in 15 |
| Answers to relays | 22 | 22 | 22 | 3.4 |
| Notices to standbys | 13 | 13 | 13 | 13 |
| Surveys | 4.9 | 7.8 | 4.9 | 4.5 |

On 36 ledgers with 2 s blocks, as multiples of the driver's row. Each figure is one run.

| | Headers | Reading and writing nodes' links | Whole profile |
|---|---|---|---|
| Before | 1.24, 1.25 | 0.94, 0.75 | 7.5, 7.6 |
| Holding alone | 1.11 | 0.56 | 6.6 |
| With batches of headers | 0.93 | 0.54 | 6.6 |
| With tacit deliveries too | 0.98, 1.02 | 0.58, 0.56 | 6.7, 6.5 |

So the validators' whole profile fell by about an eighth there. **That is about a quarter of a route's block, and not the half that was the aim.**
The rest came later, and has counts but no clean profile:

- **Parking.** At the peak on 30 hosts, headers were then 8.5% of the validators, and a third of that was at the node that took the delivery.
  Nobody awaits a tacit delivery's answer, so that node now checks it at the release too. Of 136 checks for 33 deliveries, 27 to 29 are alone.
- **No poll in relays.** Looking at all routes four times a second was 7% of the relays at the peak. A route in trouble now calls for the look.
- **Encrypting only what a relay takes from this node** spares up to three quarters of 1.5%. **Not hashing again for a cut** spares the proposer a pass over its block.

## Options

| Option | Verdict |
|---|---|
| Hold at relays, with few owners for each destination | Not built. The prototype's gain came from eight relays owning everything. With the fleet's slack kept, tiles of 4 by 4 routes need about 96 messages for a block of 60 ledgers, today's units 130, and tacit deliveries 86, by calculation. |
| One entry node | Not built. If it hangs, all of a ledger's routes wait, and their standbys with them. |
| Hold for 40 ms at most, which standbys already allow | Not built. It gathers about two deliveries even at 200 ledgers. |
| **Hold at the entry node, by a timetable that relays know** | Built. The ranking is unchanged. |
| One release, 30 ms before the cut | Not built. A standby cannot tell a held delivery from a missing one until the release, so every takeover would lose a block. At 100 ms both standbys are in time, and at 400 ms they are on a busy machine. |
| Fewer batches from gateways | Not built. A gateway sends 4 to 7 for each block. One of the last costs about 0.7 ms of CPU and saves up to 2 ms of mean excess. |
| Carry only the newest header | Not built. It saves under a fifth of what remains of the headers, and only where intervals differ. |
| Previews on CometBFT | Not built. Sealing a large block outlasts the voting, which leaves them 2 to 3 ms. |

A node measures its lag by a message that follows a run, and that the peer compares with its own clock. One number thus covers a long
link, a narrow one, a slow peer and a fast clock. I first padded that message, which would itself have delayed batches on a narrow link.

## Wrong guesses

- **That only standbys' waits had to know.** A sibling's word went by the time of its notice, which holding scatters, so it now names the block. A sweep
  found most routes lagging and surveyed each destination again, so heads now have ages. Two carriers on different nodes would each have been accepted
  for ever, so a contested route is not held.
- **That calling for an audit at once is the same as polling for one.** A route that woke from a doze looked as if it had been uneven all the while, and
  0.7 audits a block made TLS handshakes 13% of the relays. A poll had nearly always missed that instant.
- **That long links would feel nothing.** With each ledger's validators 85 to 190 ms apart, mean excess was 877 and 919 ms against 870, and duplicate deliveries
  6 to 7% against 2%. My guess is that standbys learn less lateness from deliveries that leave early. It is not mended.

## With faults

Mean excess in ms, with all of the above and with none of it, on the busy machine. No run had a violation.

| | With | Without |
|---|---|---|
| `relay-loss-comet` on 12 ledgers: calm; 8 relays die; 8 pause | 71; 42; 63 | 52; 87; 80 |
| They wake; two validators die and two pause | 99; 73 | 46; 69 |
| `hot-stall-comet` on 12 ledgers | 56 | 237, while the machine was far busier |
| `liars-small`, each run | 328, 461, 380, 382, 513 | 274, 307, 369, 533, 380 |
| `slow-links` with 80 ms between validators and no cap on their rate, before parking: calm; the burst | 211; 939 | 235; 1,237 |

A narrow link has not been tried.

## From attestation to the app

Medians in ms after the first node's attestation, for a block with 5,000 new calls and 5,000 outcomes, on the busy machine.

| | |
|---|---|
| The gateway has the block's 957 KB | 2.2 |
| has proved it | 3.3 |
| has sent the answers | 5.0 |
| has sent the outcomes | 10.6 |
| The app has the first and the last | 6.8 and 14.3 |
| The relay has the first and the last of four segments of 500 KB | 3.9 and 9.8 |
| The entry node has admitted them | 7.8 and 18.5 |
| All nodes have | 10.3 and 23.7 |

Streams now go before answers. A trace shows that order, but the machine was too busy to show the gain of about 1.7 ms. What is left is 1.1 µs for each outcome in the gateway, and the logs, which it reads only to hash them. A digest of
each section would spare it those, in a later version of the rules. A large delivery's slowest stage is the entry node, at about 3.5 ms for 500 KB.
