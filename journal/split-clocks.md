# When the validators' clocks are split

A validator votes only for a stamp that is near its own time, since deadlines count from that stamp. With two clocks of four 15 s ahead, neither side had a quorum, and [the ledger halted](bugs/one-sites-clock-halts-the-ledger.md).

| Option | Result |
|---|---|
| Let the allowance grow by half a patience in each round, as before. | No block in 90 s, with blocks of 500 ms. |
| Double the allowance in each round. | Not built. By the timeouts, every block would lose seven rounds and take about 12 s. Rounds also fail for other reasons, and absent proposers' rounds pass at once. A liar whose turn came in round 20 could then date a block over a day ahead, and block time never falls. |
| Take any stamp between the clocks that are left once the *f* earliest and latest are dropped. | Not built. Each proposer would stamp by its own side, so the later side would set block time, and the two would plan different slots. |
| Go by the middle clock whenever one's own is over half a second from it. | Chosen. All sides take the same time, so no round is lost. |

Half a second keeps any two validators within the second that a stamp may lead by. Below that the earlier rule holds, which needs over two thirds to disagree, because a delayed report makes a peer's clock look slow.
The middle counts only once more than 2*f* seats are heard, so it lies between two clocks of validators that do not lie. Of two middle clocks the earlier counts, since a slow ledger can catch up and a fast one cannot go back.

A liar together with a wrong clock is two faults of four. The liar can then show each side its own time, and the ledger falls back on the growing allowance.
