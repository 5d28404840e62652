# A move from an archive that was gone never ended

An independent tester, a model, found it with real processes. The old archive was gone for good, and the nodes had every block. The new archive never got the old spans.

A node stored a span afresh only once the former place had said that it lacked it. It now does so too after a copy that got no answer, and then asks that place only for spans that it does not hold.
Asking it first for each span would have cost a hung place's 30 s every time.

The cost is that one passing failure has the rest of a move written from the nodes' disks, not copied. A span that no node holds still waits for the former place, and so do those after it.

`TestAMoveFromAPlaceThatIsGoneEndsIfTheNodeHasEveryBlock` shows it, and I saw it fail without the fix.
