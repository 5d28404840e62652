# A node that returned waited for a hung archive once for each span

A model suspected it, and another showed it on four validators with MinIO. One was off, with four spans on its disk, while the others got an archive and let go of later blocks. It returned while MinIO was paused, and
answered after 121 s. With a day's blocks it would have waited for as long as the archive hung.

The node tried the archive for each span that it had and had not pinned, and only then took its siblings' word. After one such failure it now goes by their word for the rest of that round. It answered after 31 s.
My first attempt to show it gave the node wrong credentials before it went off, but it had then pinned those spans already.

**Cost:** after a failure that passes at once, the rest of a backlog is pinned on the word of f + 1 siblings, and not compared with the node's own blocks. It is still read before they are deleted. The one wait of 30 s remains.

`TestAReturningNodeTriesAnArchiveThatIsDownForOneSpanOnly` was seen to fail without the fix.
