# A node that answered ever later kept its gateway

An independent tester, a model, had a node answer each `Submit` 1.8 times as late as the last. The gateway waited for twice that node's last round trip, so it never left, and calls took 26 s and more.

The client now asks a second node after 750 ms at most, beside the time for distance and bytes. Only the time that a second node has lately taken adds to that. When all nodes turn slow at once, one submission goes to several.

`TestA12ANodeCannotTeachItsClientEndlessPatience` shows it.
