# Finding a long call that is past its deadline

A source keeps no list of its pending calls, and no appointment for their deadlines, since only the destination can end one. So nothing told its operator that such a call was overdue.

| Option | Why not |
|---|---|
| An appointment at the source | It changes what blocks write, so it would not cover rules 5. It also costs every long call a write. |
| Following blocks in memory | A deferral is no event at the source, and a restart would forget the calls that last longest. |
| A new field in a route's status | Nodes must agree on that status byte for byte, which fails beside an earlier release. |
| Reading every call from a pair's first pending one, at each request | That index rises only when no call is pending, so the range has no bound. |

Each node sweeps through its pairs' calls from the newest, and stops on a pair once it has seen as many as are pending. One look reads 32,768 at most, and the next goes on from there.
Looks happen only when `doctor`, the console or a scrape asks. A ledger with no open long call reads none.
Resting between looks in proportion to their time lost, since on a busy machine `doctor` then saw a cancel seconds late.

With few calls, each look is exact. Behind a million, an old call takes about thirty looks to find, which is eight minutes of scrapes. A call that was found is read again before it is listed, so none is reported after its end.
