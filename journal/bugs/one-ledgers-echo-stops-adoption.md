# A third ledger's false echo stopped the adoption of healthy routes

An independent tester, a model, had a node echo the number 1. The relay took its own uptime for the round trip, and a sweep slept the
longest grace of all sources before it rechecked any route to a destination.

A relay now takes only an echo that it can have sent on that stream, in order. A node can still answer late, so the round trip is capped at
2 s, which also bounds how long a liar can put off its audit. Each lag has its own grace, and shares a survey only with those that are due
at about the same time. The cost is more false takeovers on links whose round trip is over 2 s.

Reading further showed that a node which talked but never echoed was never left, since an audit waits for the echo. It now is after a minute,
unless it keeps sending 4 KiB/s. A relay on another node then takes the route.

`TestR16AFalseEchoMakesNoRoundTrip`, `TestR16ANodeThatTalksButNeverEchoesIsLeft` and `TestR16ADistantSourceDelaysNoOthersRecheck` show it.
