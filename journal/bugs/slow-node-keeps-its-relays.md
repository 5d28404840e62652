# Calls waited for one slow node of a hub

In [the third trial](../where-the-time-goes.md#why-the-last-were-last-with-buckets-apart) of `instant`, about 2,200 calls waited over a second to leave a hub whose blocks were on time. One of its nodes had 40% of its time stolen.

With that node slowed on one machine, its relays stayed with it for up to 8 s. It answered their probes, and went on serving until it was over a second's blocks behind, which its busy driver noticed seconds later still.
A relay's audit allows for the node's own round trip, so the slower the node, the more it was excused. Its siblings also waited up to 200 ms for each of its turns to propose.

The node now finds out for itself that it is late, sends its relays away, and tells its siblings. [staying-level](../staying-level.md) has the design and the figures.

`TestASlowNodeSendsItsRelayAwayAndSaysThatItIsLate` and the script `late.txt` show it.
