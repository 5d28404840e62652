# One full node counted as two for a trust root

An independent tester, a model, had two of three adapters name one full node, which ran another chain. `ferry cosmos root` printed that chain's root, though the third node gave the true one.

The command counted adapters. It now asks each address once, and needs as many alike as before, or all if there are fewer.
Working the threshold out afresh from the addresses would have lowered it: seven adapters on six nodes would need two, and not three.

**Cost:** three adapters on two full nodes need both. Two names for one node still count twice, and a node that all adapters name is believed.

`TestAFullNodeThatAdaptersShareCountsOnce` failed without the fix.
