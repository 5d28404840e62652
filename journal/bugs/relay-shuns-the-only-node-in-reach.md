# A relay shunned the only node in reach

An independent tester, a model, cut one node off from its siblings for 3 s, so that a relay left it as faulty. When the relay later reached only that node, it carried nothing for five minutes.

A client passed over a shunned node whatever had become of the others. It now does so only while one of those is in reach, which is until its last dial has failed or it has fallen silent.

`TestAShunnedNodeIsTriedOnceNoOtherIsInReach` shows it.
