# Three hundred members, run together

## The question for 75 hosts

One machine can run 300 ledgers at 1,500 calls/s, or real messages on 40 ledgers. `trade` has both at once, with three continents, whole hosts that fail, and about 40 cores of work that rise to 80.
Does p99.9 stay under 5 s in every window, with at most 0.01% of calls lost to refusals, expiry and stalls, and for under 2 ms a call in calm? If not, which class of traffic misses, at which hop, and on which hosts?
