# A loss of power after the first start made a node refuse its network

An independent tester, a model, found it with real processes. The node's record of its network's name came back as five zero bytes, and it refused to
start until that name was put back.

The file was written in place, with no sync. It is now synced, and then renamed into place, at the cost of two syncs in a node's life.
`TestAFileThatIsReplacedIsOldOrNewAfterAnyLossOfPower` shows that of the function which writes it.
