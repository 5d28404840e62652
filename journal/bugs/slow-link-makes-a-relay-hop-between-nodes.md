# A slow link made a relay abandon a moving transfer again and again

**Found by** an independent tester, a model.

**How it showed.** At 8 KiB/s a call of 250 KB, which needs 31 s, had not arrived after 150 s.

**Cause.** A node was heard only at each whole TLS record, which took 2 s, so it counted as silent.

**Fix.** Bytes under TLS count as signs of life, and a node gets a second between them while a frame is half read. So a machine that dies in mid-frame
is left up to a second later.

**Test.** `TestAServerIsNotSilentWhileItsAnswerCrossesASlowLink`.

**A second cause.** With only that change the call took 102 s. The head that a node pushes waits behind the large message, so the relay's audit found that it had "not told of a segment", and left it. The message went on filling the link.
With small calls following the large one, the next node fared the same, for ever.

A relay now hangs up on a node that it leaves in mid-message. Once so many nodes have been late in mid-message within five minutes that one is sound, it blames the link and stays.
Believing the first would have let one liar hold a relay by trickling. A liar can still do so for those five minutes, but only after a sound node has been that slow.
`TestALargeSegmentCrossesASlowLinkWhileSmallOnesFollow` shows it.
