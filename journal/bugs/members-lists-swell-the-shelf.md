# One member's lists swelled an object of the archive

An independent tester, a model, saw this in the code, and a test confirmed that the object grows with every list.

A node kept all the lists of handovers that other members had left with it in one object, which it built in memory and wrote after every change. One member can leave 1 MiB for each of about 200 nodes.
Three such members would have made it too large for a restore to read, with the sound members' lists in it.

That object now holds about 1 MiB. A list that finds no room gets an object of its own, which is written only when it changes, and removed when the node drops the list. No list is cut short.
See `TestOneMembersLongListsSwellNoObjectAndHideNoOtherList`.
