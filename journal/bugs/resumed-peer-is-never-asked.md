# A peer that had been suspended was not asked whether it takes deals

An independent tester, a model, found it. A deal was tried while a peer that had had no call was suspended. After the peer was resumed, deals with it were refused for a minute.

The first attempt noted that the peer had been asked, but no greeting goes to a suspended peer, or in a rotation's block. Nothing then had the block look at that route again.

Under rules 6 each attempt sends a greeting that is still owed. That costs nothing. See the story "stranger that was suspended" in `broker/golden`.
