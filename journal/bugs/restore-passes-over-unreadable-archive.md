# One bad object hid a whole archive from `restore`

An independent tester, a model, found it with real processes. With one bit flipped in the span after a backup, `restore` took the backup beside three
sound later spans, and did not name the archive.

Only the next block was asked for, and a loss was swallowed as if the block had never been made.

The search now goes on through later spans, in doubling steps, since an archive cannot be listed. An object that is there and unreadable makes the
archive an unknown, which `restore` lists. A start costs thirteen reads of manifests in place of one. `TestTheArchiveShowsLaterSpansPastOneThatIsLost`
shows it.
