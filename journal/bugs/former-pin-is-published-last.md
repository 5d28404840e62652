# A span's former manifest could be published after its new one

`TestANodeDeletesNothingThatTheArchiveHasLost` failed once on a busy machine, and passed 720 more runs. The archive had lost a span, the node had written it again, and a
node with no pins was then sent to the objects that were gone.

Two goroutines write manifests. The one that tends the archive read a span's pin, the archiver stored the span afresh, and the first then published the pin that it had read.
A ledger's only node makes what it publishes the last manifest, so the stale one won. The node's own pin was right, so only a node that had lost its pins was misled.

Storing a span and publishing its pin now take turns, and the pin is read within the turn. It costs the archiver a wait while the other is in a slow request.

That test shows it, though seldom. With a pause of up to 60 ms between the read and the publishing, it failed about a third of 60 runs before the fix, and none after.
