# A late read has calls passed with no grounds

The bench's checker reported three stalls with no grounds on a starved machine, and they did not recur. It reported two more in each of two starved runs of `worker-expiries`, whose data was not kept.

Reading found this way to them. A stream that reads an expired call passes those that expire within a margin of the last block that it has taken in. But the read may be older than that block, and the call long decided.
The margin then reached further than W4 allows. Such a call now moves no margin. No run showed the fault afterwards, but it is too rare for that to prove much.

`TestALateReadOfAnExpiredCallMovesNoMarginW4` in `internal/gateway/offer` shows it.
