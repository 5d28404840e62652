# The target on separate hosts

## The question

On 32 cores `instant-small` is within a tenth of a second of its targets in calm, and its cut-off [takes every core](pace.md#whole-trials). So that machine cannot say whether the cut-off's tail is Ferry's or only the machine's.
Nor can it hold `instant`, whose 300 members are estimated to need 200 cores in calm and 300 at the cut-off. No trial of that size has had off-site blocks.

**With cores to spare, which windows of `instant` miss 2.5 s, and where do their slowest calls wait?** Hosts of four cores were full in earlier trials at a slower pace. So this takes the scenario's 75 hosts with eight each, and one of four that only checks.
