# A slow link made a relay abandon a moving transfer again and again

**Found by** an independent tester, a model.

**How it showed.** At 8 KiB/s a call of 250 KB, which needs 31 s, had not arrived after 150 s.

**Cause.** A node was heard only at each whole TLS record, which took 2 s, so it counted as silent.

**Fix.** Bytes under TLS count as signs of life, and a node gets a second between them while a frame is half read. So a machine that dies in mid-frame
is left up to a second later.

**Test.** `TestAServerIsNotSilentWhileItsAnswerCrossesASlowLink`.

**Still open.** With this change the call took 102 s, and the relay still moved three times. The cause of those moves is not known.
