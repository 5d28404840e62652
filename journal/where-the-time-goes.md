# Where the time goes in `instant`

## The question

[The first trial](instant.md) at full size missed 4.38% of its calls, and could not tell Ferry's own delays from the time that its hosts' hypervisors stole.
One machine of 32 cores holds an eighth of the members, with no real round trips, and its cut-off [fills it](cut-off.md).

**Among 300 members on three continents, in which phase do the typical call and the slowest 1% wait, what are the machines doing meanwhile, and how much of the tail is left where little is stolen?**

Ferry took 156 cores on average in that trial, and hosts of four cores were full in earlier ones. So the smallest cluster that answers this is the scenario's 75 hosts with eight cores each, and one of four that only checks.
