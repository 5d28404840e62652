# One dead peer took every summons

**Found by** an independent tester, a model.

**How it showed.** A call between two sound ledgers was not carried for over ten minutes while a third was down.

**Cause.** The oldest debt was always served first, and its repeats used the whole refill of the ration.

**Fix.** Once every relay has been summoned for a peer, each further wave sends that peer to the back of the queue. First waves still go oldest first,
so many peers that fall overdue together delay a later one for a bounded time.

**Test.** `TestR16OverduePeersTakeTurnsAtTheRation`.
