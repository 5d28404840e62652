# Streams that came back together swamped their gateway

An independent tester, a model, had 20 Go apps follow `Outcomes` at a gateway whose link to its node carried 100 Mbit/s, of which outcomes took 16. It slowed that link for 30 s, or cut it.
After the mending the readers fell ever further behind, and the gateway went on refusing calls in spells. With one reader, and with the third release, all was well within 20 s.

A gateway [ends its streams](lagging-gateway-keeps-its-streams.md) then, and takes them back only once it is level. By that time its feed of 64 blocks or 16 MiB had dropped what they had missed.
So each fetched its own copy from the ledger. Twenty copies need more than the link has, so none gained, and they crowded out the gateway's own blocks.

The feed now keeps sixteen times as much while contact is lost, and for a minute after that or after streams were ended. Both cases then passed.

This moves the limit and does not remove it. Readers that have missed over 1,024 blocks or 256 MiB, or that come from another gateway from beyond its usual feed, still share no reads.
Sharing those [came next](restarted-gateway-is-swamped-by-its-streams.md).

**Cost:** up to 240 MiB more in a gateway, until a minute after an outage.

`TestTheFeedKeepsWhatEndedStreamsHaveMissed` failed without the fix.
