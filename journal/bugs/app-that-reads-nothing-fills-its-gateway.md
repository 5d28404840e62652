# An app that read no answers could fill its gateway's memory

[An earlier fix](unread-refusals-exhaust-memory.md) covered only requests with no token, and a model that listed the known bugs raised the rest. Each connection could leave 4,096 answers of any size unread.

**Cause.** A token's place is given back when the handler returns, and the answer is written after that.

**Fix.** The server counts each answer until its stream has closed. Past 256 MiB, a connection that holds an even share of that gets a bare 503.
To close it would have made a client on a slow link ask again for ever. To refuse by token would have let a paused copy of an app keep the others out.
An open stream keeps its token's place, and is not counted, since an app may need another request answered before it reads on.

**Cost.** Two more goroutines for each request, for a moment, which was not timed. The bound is soft: each further connection may take its share, so sixteen can hold about 900 MiB. [A later fix](burst-passes-the-bound-on-unread-answers.md) covers bursts and streams.

**Test.** `TestAKnownCallerThatReadsNoAnswerIsRefusedAndKeepsNoOtherOut`.
