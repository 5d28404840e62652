/*
 * Two ledgers that each have a backlog for the other, and seal only so far ahead of the other's acks (R27).
 *
 * A callee may hold its calls for ever, so no receipt need come. Each limit may change at any time, but is never
 * under LEAST. Whenever nothing more has to happen, every call has arrived.
 *
 * mutant LAZY_ACK: an ack only rides on other traffic.
 * mutant LOW_LIMIT: a limit may fall under what the destination acks at once.
 * mutant ACKS_WAIT: a source at its limit cuts no segment of any kind.
 */
#define CALLS 5
#define LEAST 2

/* All count calls. The last three are about the peer's calls, and stated is the ack in the ledger's last segment. */
typedef Ledger { byte sealed, acked, limit = LEAST, taken, stated, answered }
Ledger l[2];

#define open(i) (l[i].sealed - l[i].acked < l[i].limit)
#define seals(i) (l[i].sealed < CALLS && open(i))
#define lacks(i) (l[i].taken < l[1-i].sealed || l[i].acked < l[1-i].stated)

#ifdef ACKS_WAIT
#define mayCut(i) open(i)
#else
#define mayCut(i) true
#endif

#ifdef LAZY_ACK
#define acks(i) false
#else
#define acks(i) (mayCut(i) && l[i].answered < l[i].taken && l[i].taken - l[i].stated >= LEAST)
#endif

#ifdef LOW_LIMIT
#define LOWEST (LEAST - 1)
#else
#define LOWEST LEAST
#endif

#define ledger(i) \
  :: d_step { seals(i) -> l[i].sealed++; l[i].stated = l[i].taken } \
  :: d_step { acks(i) -> l[i].stated = l[i].taken } \
  :: d_step { mayCut(i) && l[i].answered < l[i].taken -> l[i].answered++; l[i].stated = l[i].taken } \
  :: d_step { lacks(i) -> l[i].taken = l[1-i].sealed; l[i].acked = l[1-i].stated } \
  :: l[i].limit = LOWEST \
  :: l[i].limit = LEAST + 1

#define rests(i) !(seals(i) || acks(i) || lacks(i))

active proctype world() {
  do
  ledger(0) ledger(1)
  :: d_step { rests(0) && rests(1) -> assert(l[0].taken == CALLS && l[1].taken == CALLS) }
  od
}
