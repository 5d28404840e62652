# Replacing validators in turn lost blocks that the archive had lost

A model that ran the audit's `--bucket` schedule found it. A versioned bucket lost its first two spans for good while every node still had them. All four validators were then replaced,
one at a time, and the bucket was damaged and mended. Afterwards both CometBFT ledgers answered `HISTORY_LOST` for blocks of those spans. The schedule had passed before.

The logs show that every node ended with a pin of the lost objects. The code gives two causes, and a test shows each:

- **A span was confirmed only when its file was deleted,** and a file holds 16 MiB. But a node that comes back empty stops fetching a span as soon as it is 128 blocks old. On a quiet ledger
  the nodes had not looked at the archive again, so each replacement dropped a last copy. A node now also confirms a span at that age, and writes it again if it is lost.
- **A node gave up a good pin for a lost one.** When a read failed, it took whatever other copy its siblings vouched for. One node had written a span again and deleted its own blocks. While that copy
  was damaged it took the siblings' pin of the first, and the mended copy was never read again. A node now takes another pin only if all of that copy's objects are sound.

Not chosen: an empty node could check the archive before it skips a span, or fetch all that its siblings hold. The first makes its return wait for the archive, and the second for a sibling that lies about what it holds.

What the archive loses after that check, and before the file goes, is still written again only when the file goes. If all nodes are replaced meanwhile, it must be restored from the bucket's versions,
as it must on a busy ledger, whose nodes would have deleted it by then.

**Cost:** where a span's file outlives it, each node reads the span from the archive once more, and again after a restart. Taking another pin costs one reading of that span.

`TestALostSpanIsWrittenAgainOnceAnEmptyNodeWouldNotFetchIt` and `TestANodeKeepsItsPinIfTheSiblingsCopyIsLostToo` were both seen to fail without the fix.

## Behind an object that cannot be read

A second tester, a model, made one object unreadable, and then lost the next span. It was never written again, since the new check stopped at its first failure, and replacing the validators lost it.
An object that hung also cost every later span 30 s, so archiving fell ever further behind.

A span that fails now waits behind all the others, and the check runs once after each round of archiving, even if nothing could be deleted. It costs nothing. Beside a hung object, archiving is up to 30 s late.

`TestAnUnreadableObjectKeepsNoLaterSpanFromBeingWrittenAgain` was seen to fail without the fix. The hang was run only with the tester's script.
