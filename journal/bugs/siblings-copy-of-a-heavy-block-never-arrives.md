# A sibling's copy of a heavy block never arrived

A model found it by reading. A node that mends a damaged block gave its siblings a minute to send it, whatever its size. On a link too slow for that, each attempt began again, and the block was never mended.

**Cause.** The limit was on duration. It had been left so since a faulty sibling could otherwise trickle for hours, ahead of the archive.

**Fix.** A transfer now ends only on a minute's silence, or below 4 KiB/s. After the first minute the search tries the archive while the transfers go on, and returns to them if that has no sound copy.

**Cost.** Where no sound copy exists at all, a faulty sibling that trickles can put off the report of the loss, and the mending of other spans, for as long as 512 MiB take at that rate. It could do so for a minute a block before.

**Tests.** `TestACopyThatOutlastsTheSiblingsTurnIsNotThrownAway` fails when the turn ends the transfer. `TestASiblingThatDawdlesKeepsNoSearchFromTheArchive` guards the other side. Neither was run on separate processes.
