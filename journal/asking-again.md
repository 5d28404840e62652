# Asking less often for a height that stays open

Under the race detector on two cores, seven validators once made no first block in three minutes. We first took that for a slow
machine. But a trace of the votes had rounds of about 2, 4, 8 and 17 s, where each should cost the same, so some queue was growing.

A node whose block was overdue asked all its peers ten times a second, and each answered with every vote of every round. A late round
thus made more work, which made the next one later. The second release asks at the same pace.

| Option | Outcome |
|---|---|
| Say in the request what the node has | Not tried. It changes a message that the last release must read. |
| Answer with the last rounds only | Not tried. A lock may need an earlier round's prevotes. |
| **Double the gap, up to 2 s** | Chosen. The two cases of `TestSevenValidatorsOutlastTwoLostProposersInARow` took 5 and 6 s on the same two cores, where one had taken 79 s and the other had failed. |

A new link is sent everything unasked, so the price falls only on a vote that a faulty validator showed to some of its peers: that may
now take 2 s to reach the rest. An answer still grows with the rounds, so a machine that is slower yet could be buried as before.
