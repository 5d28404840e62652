# `doctor` missed a dead worker whose calls all expired

With two calls a second, each is at the head of its pair for half a second before it expires. `doctor` took each new head for
progress, because a worker that refuses every call shows the same counters.

They differ in one: an expiry ends the pair's round, and a refusal does not. A wait now goes on across heads while the last call was rolled
back and the round has risen. The console uses the same code.

[A later fix](doctor-forgets-a-dead-worker.md) covers calls so sparse and short that the pair is empty between them.
