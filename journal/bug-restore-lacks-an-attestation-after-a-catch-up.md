# A restore cannot fill a gap from the log of a node that had just caught up

Open. An independent tester, a model, restored from a node that was still copying its history. The only whole copy had caught up after a kill or a pause, and its history was then
cut short or damaged between its last checkpoint and that catch-up. `restore` refused. It passed with the cut after the catch-up, and with no cut.

**Cause.** A block's attestation reaches the log in the next block's note. A block that is copied from a peer has no note, so the one before it is attested in the history alone.

**Not fixed.** A sync of the history before a catch-up's first block would cover a power cut, but not damage. A hole in place of the block would give up events that the log still has.
Neither was tried. A restore from the whole copy itself worked, which needs that to be the latest.

`TestRestoreFillsAGapFromTheLogOfANodeThatCaughtUp` shows it, on a log that it builds in that shape.
