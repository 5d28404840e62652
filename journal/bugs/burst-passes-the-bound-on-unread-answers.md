# A burst of reads passes a gateway's bound on unread answers

An independent tester, a model, sent 4,000 look-ups of a 250 KiB result at once on one connection, and read none. The gateway took 1.6 GiB, against 416 MiB when 3,000 came 4 ms apart.

The bound is checked as a request arrives, and an answer counts only once it is written. So a whole burst is let in before any of it counts.

It is open, and no fix has been tried. One needs each answer to be charged before it is built. `TestABurstOfRequestsLeavesNoMoreUnreadThanTheBound` shows it.
