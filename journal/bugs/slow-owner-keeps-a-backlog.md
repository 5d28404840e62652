# A relay with a slow link kept a route that fell ever further behind

**Found by** an independent tester, a model.

**How it showed.** After an outage of 10 s most calls expired, while a standby with fast links sent nothing.

**Cause.** A standby hesitates for about 8 s over a backlog, and any move of the cursor ended its attempt.

**Fix.** It measures the gap every 15 s, and tries once without hesitating if that has grown. Where all links are slow, this costs one more read of a
piece in each 15 s.

**Test.** The last script in `internal/relay/decide/testdata/slow.txt`.
