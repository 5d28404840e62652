# A Cosmos app could leave out its mempool

A model that listed the known bugs found that [an earlier fix](app-mempool-fills-full-nodes.md) was optional. Any node's operator can turn the SDK's mempool on, and that node filled up unless the app had set `Config.Mempool`.

`NewKeeper` now panics without it, and names the line to add.

**Cost:** an app that left it out must add that line.

`TestAnAppCannotLeaveOutItsMempool` shows it.
