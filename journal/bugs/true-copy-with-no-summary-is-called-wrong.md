# A true archived copy was called wrong because it had no summary

`TestTheSecondReleaseUpgradesUnderLoad` failed: a node that came back empty warned that the archive had a wrong copy of eight spans. Nothing was lost,
but that warning is how an operator learns of a faulty node.

The first guess was that the second release had summarized blocks differently. It had not. It pinned manifests without their summaries, and a node
that publishes an inherited pin for new readers writes it so. Nobody had compared such a manifest with blocks, until nodes began to take
back from the archive what they had let go of.

A manifest with no summary claims nothing, and its readers make one from the blocks. So only a summary that is there must match. It costs nothing.

`TestATrueCopyWithNoSummaryIsNotWrittenAgain` fails without the fix.
