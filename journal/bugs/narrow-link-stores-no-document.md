# Nothing was stored over a narrow link to the bucket

**Found by** an independent tester, a model.

**How it showed.** Six documents of 8 MiB over 8 Mbit/s: after 150 s and 141 MiB, none had arrived.

**Cause.** 48 parts shared the link, and each had 30 s, so all ran out of time together and began again.

**Fix.** Once a part has run out of time, four go at once, and each quick one doubles that. The six now arrive in 87 s, of which the first 30 are lost.

**Test.** `TestPartsThatShareANarrowLinkAllGetThrough`.
