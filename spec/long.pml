/*
 * Long calls on one pair (L1 to L4). Each ends in one way at both ends, whichever of a completion, a cancel and its
 * deadline comes first. The route back is first in, first out, and the source's handlers may fail for any time.
 *
 * mutant SOURCE_DEADLINE: the source rolls a pending call back at its deadline.
 * mutant COMPLETE_AGAIN: a completion is taken for a call that has ended.
 * mutant ABANDON_UNASKED: a call is rolled back although its Abandon handler failed.
 * mutant NOTE_AT_TURN: the source notes that a call is pending only at its turn on the pair, and not on arrival.
 */
#define CALLS 2

mtype = { pending, executed, rolledBack };
chan route = [2 * CALLS + 1] of { byte, mtype };

/* The destination. reserved is the contract's own state. */
byte decided;
mtype verdict[CALLS];
bool reserved[CALLS], due[CALLS];

/* The source. receipt waits for its turn on the pair, and ending in a queue of its own. */
byte received, applied;
mtype receipt[CALLS], ending[CALLS], outcome[CALLS];
bool noted[CALLS];

byte call;
mtype said;

inline end(i, how) { verdict[i] = how; route!i, how }

inline settle(i, how) {
  assert(outcome[i] == 0 && verdict[i] == how && !reserved[i]);
  outcome[i] = how
}

#ifdef COMPLETE_AGAIN
#define completes(i) (verdict[i] != 0 && len(route) < CALLS)
#else
#define completes(i) (verdict[i] == pending)
#endif

#ifdef ABANDON_UNASKED
#define refuseToAbandon(i) end(i, rolledBack)
#else
#define refuseToAbandon(i) skip
#endif

#ifdef SOURCE_DEADLINE
#define givesUp(i) (noted[i] && ending[i] == 0)
#else
#define givesUp(i) false
#endif

#ifdef NOTE_AT_TURN
#define ON_ARRIVAL false
#else
#define ON_ARRIVAL true
#endif

/* due stands for a cancel that has arrived, and for the deadline. */
#define each(i) \
  :: d_step { completes(i) -> reserved[i] = false; end(i, executed) } \
  :: d_step { completes(i) -> reserved[i] = false; end(i, rolledBack) } \
  :: d_step { verdict[i] == pending -> due[i] = true } \
  :: d_step { due[i] && verdict[i] == pending -> due[i] = false; reserved[i] = false; end(i, rolledBack) } \
  :: d_step { due[i] && verdict[i] == pending -> due[i] = false; refuseToAbandon(i) } \
  :: d_step { givesUp(i) -> ending[i] = rolledBack } \
  :: d_step { ending[i] != 0 && outcome[i] == 0 -> settle(i, ending[i]) } \
  :: d_step { len(route) == 0 && applied == CALLS && verdict[i] != pending -> assert(outcome[i] != 0 || ending[i] != 0) }

active proctype world() {
  do
  :: d_step { decided < CALLS -> end(decided, executed); decided++ }
  :: d_step { decided < CALLS -> end(decided, rolledBack); decided++ }
  :: d_step { decided < CALLS -> reserved[decided] = true; end(decided, pending); decided++ }
  :: d_step {
       len(route) > 0 -> route?call, said;
       if
       :: call == received -> receipt[call] = said; noted[call] = said == pending && ON_ARRIVAL; received++
       :: call < received && noted[call] && ending[call] == 0 -> ending[call] = said
       :: else
       fi;
       call = 0; said = 0
     }
  :: d_step {
       applied < received ->
       if
       :: receipt[applied] == pending -> noted[applied] = true
       :: else -> settle(applied, receipt[applied])
       fi;
       applied++
     }
  each(0) each(1)
  od
}
