# Calls waited for one slow node of a hub

In [the third trial](../where-the-time-goes.md#why-the-last-were-last-with-buckets-apart) of `instant`, about 2,200 calls waited over a second to leave a hub whose blocks were on time. One of its nodes had 40% of its time stolen.

With a node slowed on one machine, some relays stayed with it for 5 to 8 s. It answered their probes, and went on serving until it was over a second's blocks behind, which its busy driver noticed seconds later still. Its siblings also waited up to 200 ms for each of its turns to propose.

There a standby or an audit mostly helped within a second, so **the trial's delay was not reproduced at its full length.** By reading, both help less among 300 members. A quarter of standbys use the owner's node, an audit excuses a node's own slow round trip, and a relay may make only one audit in 4 s once it has spent eight.

The node now finds out for itself that it is late, sends its relays away, and tells its siblings. [staying-level](../staying-level.md) has the design and the figures.

`TestASlowNodeSendsItsRelayAwayAndSaysThatItIsLate` and the script `late.txt` show it.
