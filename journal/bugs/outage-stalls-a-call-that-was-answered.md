# A ledger's outage stalled the calls of a sound worker

Two independent testers, both models, found it. A destination was down for 35 s. Calls that a worker had answered within 60 ms, and that had ten minutes left, were rolled back as stalled.

The limit was counted in block time. Under rules 6 it goes by [the stall clock](../stall-clock.md), whose page has the costs, and so does `Call.Waited`.
See the stories "outages" and "hand-over across an outage" in `broker/golden`.
