# After one pause, silent copies kept their pairs for as long

An independent tester, a model, paused a shared copy for 20 s, started a second, and paused the first again. Calls took 20.6 s, where the manual promises a move after 0.8 s of silence.

The gateway took the longest silence of the last ten minutes as the allowed one, so that heartbeats could wait behind large votes on a slow link.

It now learns nothing of the kind. The cost is that a shared copy whose link needs over 0.8 s for one request of votes loses its pairs to the others.

`TestOneLongSilenceExcusesNoOtherW5` in `internal/gateway/offer` fails with a learnt silence.
