/*
 * One deal of three legs (D1 to D6), in which the source or the last leg says anything to anyone, or falls silent.
 * No two honest ledgers end differently, and once one has ended, the others end without the liar. A leg that is out of
 * reach is a silent liar, so the same assertion shows that it locks nobody who has yet to lock.
 *
 * A leg hears a word at any time after it was said, and only while it has a record, since asking has it said again.
 *
 * mutant NO_LOCKS: a leg commits on the source's word alone.
 * mutant GIVES_UP: a prepared leg aborts at the deadline.
 * mutant SECOND_THOUGHTS: a locked leg obeys the source's abort.
 * mutant ONE_NEVER: a leg aborts as soon as it doubts.
 * mutant NO_DOUBT: a leg waits for the source, whatever the others say.
 * mutant DOUBTER_COUNTS: a leg that has doubted still commits on the locks.
 * mutant NO_HEARSAY: a leg commits only on the locks.
 * mutant UNLOCKED_HEARSAY: a leg that is not locked commits on another's word.
 * mutant SURE_AFTER_NEVER: a leg that has said never is still heard.
 * mutant NEVER_UNKEPT: a ledger that has said never prepares its leg later, as it might if its clock fell.
 * mutant ONE_ENDING: the source ends on one leg's ending.
 */
#define LEGS 3
#define ALL 7
#define bit(i) (1 << i)

mtype = { absent, prepared, locked, committed, aborted };

bool sourceLies;
#define honest(i) (sourceLies || i != 2)

/* Each leg's state and what it has said. The rest has a bit for each leg that it has heard, itself included. */
mtype leg[LEGS] = absent;
byte saidPrepared, saidLocked, saidDoubt, saidNever;
byte locks[LEGS], doubts[LEGS], nevers[LEGS], sures[LEGS];

/* The source. */
mtype proposal, outcome;
byte commits, aborts;

#define open(i) (leg[i] == prepared || leg[i] == locked)
#define doubting(i) (doubts[i] & bit(i))
#define several(set) (set & (set - 1))

#ifdef SURE_AFTER_NEVER
#define listens(i, j) (open(i) && !(sures[i] & bit(j)))
#else
#define listens(i, j) (open(i) && !((sures[i] | nevers[i]) & bit(j)))
#endif

#ifdef NO_LOCKS
#define allLocked(i) true
#elif defined(DOUBTER_COUNTS)
#define allLocked(i) (locks[i] == ALL)
#else
#define allLocked(i) (locks[i] == ALL && !doubting(i))
#endif

#ifdef NO_HEARSAY
#define commitsNow(i) (leg[i] == locked && allLocked(i))
#elif defined(UNLOCKED_HEARSAY)
#define commitsNow(i) (leg[i] == locked && allLocked(i) || sures[i])
#else
#define commitsNow(i) (leg[i] == locked && (allLocked(i) || sures[i]))
#endif

#ifdef ONE_NEVER
#define abortsNow(i) doubting(i)
#elif defined(NO_DOUBT)
#define abortsNow(i) false
#else
#define abortsNow(i) (doubts[i] == ALL)
#endif

#ifdef SECOND_THOUGHTS
#define obeysAbort(i) (leg[i] == absent || open(i))
#else
#define obeysAbort(i) (leg[i] == absent || leg[i] == prepared)
#endif

#ifdef GIVES_UP
#define givesUp(i) (leg[i] == absent || leg[i] == prepared)
#else
#define givesUp(i) (leg[i] == absent)
#endif

#ifdef NEVER_UNKEPT
#define promises(i) (leg[i] == absent && !(saidNever & bit(i)))
#else
#define promises(i) false
#endif

#ifdef ONE_ENDING
#define enough(set) set
#else
#define enough(set) several(set)
#endif

#define differ(a, b) (a == committed && b == aborted || a == aborted && b == committed)

inline agree() {
  assert(!differ(leg[0], leg[1]) && !differ(leg[0], leg[2]) && !differ(leg[1], leg[2]));
  assert(!differ(outcome, leg[0]) && !differ(outcome, leg[1]))
}

/* A leg that has ended forgets the deal, and answers never to any later question. */
inline end(i, how) {
  leg[i] = how; saidNever = saidNever | bit(i);
  locks[i] = 0; doubts[i] = 0; nevers[i] = 0; sures[i] = 0;
  agree()
}

inline weigh(i) {
  if
  :: commitsNow(i) -> end(i, committed)
  :: !commitsNow(i) && abortsNow(i) -> end(i, aborted)
  :: else
  fi
}

inline lock(i) { leg[i] = locked; saidLocked = saidLocked | bit(i); locks[i] = locks[i] | bit(i); weigh(i) }

inline hearNever(i, j) {
  nevers[i] = nevers[i] | bit(j); doubts[i] = doubts[i] | bit(j) | bit(i); saidDoubt = saidDoubt | bit(i);
  weigh(i)
}

inline settle() {
  if
  :: enough(commits) -> outcome = committed
  :: enough(aborts) -> outcome = aborted
  :: else
  fi;
  agree()
}

/* Its route is first in, first out, so the sure of a leg that has committed comes before any never. */
#define hears(i, j, lock, doubt, sure, never) \
  :: d_step { listens(i, j) && lock && !(locks[i] & bit(j)) -> locks[i] = locks[i] | bit(j); weigh(i) } \
  :: d_step { listens(i, j) && doubt && !(doubts[i] & bit(j)) -> doubts[i] = doubts[i] | bit(j); weigh(i) } \
  :: d_step { listens(i, j) && sure -> sures[i] = sures[i] | bit(j); weigh(i) } \
  :: d_step { listens(i, j) && never && !(nevers[i] & bit(j)) -> hearNever(i, j) }

#define truly(i, j) hears(i, j, (saidLocked & bit(j)), (saidDoubt & bit(j)), leg[j] == committed, \
  (saidNever & bit(j)) && leg[j] != committed)

#define reports(i, how, set) \
  :: d_step { proposal == committed && !outcome && how && !((commits | aborts) & bit(i)) -> \
       set = set | bit(i); settle() }

/* A leg that is refused, expires or is never sent has aborted with nothing to undo. */
#define each(i) \
  :: d_step { honest(i) && leg[i] == absent -> leg[i] = prepared; saidPrepared = saidPrepared | bit(i) } \
  :: d_step { honest(i) && givesUp(i) -> end(i, aborted) } \
  :: d_step { honest(i) && promises(i) -> saidNever = saidNever | bit(i) } \
  :: d_step { honest(i) && proposal == aborted && obeysAbort(i) -> end(i, aborted) } \
  :: d_step { proposal == committed && leg[i] == prepared -> lock(i) } \
  reports(i, leg[i] == committed, commits) reports(i, leg[i] == aborted, aborts)

#define commands(i) \
  :: d_step { sourceLies && leg[i] == prepared -> lock(i) } \
  :: d_step { sourceLies && obeysAbort(i) -> end(i, aborted) }

proctype liar() {
  do
  commands(0) commands(1) commands(2)
  hears(0, 2, !sourceLies, !sourceLies, !sourceLies, !sourceLies)
  hears(1, 2, !sourceLies, !sourceLies, !sourceLies, !sourceLies)
  reports(2, true, commits) reports(2, true, aborts)
  :: d_step { !sourceLies && !(saidPrepared & bit(2)) -> saidPrepared = saidPrepared | bit(2) }
  :: break
  od
}

#define ended(i) (leg[i] == committed || leg[i] == aborted)

active proctype world() {
  atomic { if :: sourceLies = true :: skip fi; run liar() };
  do
  each(0) each(1) each(2)
  truly(0, 1) truly(0, 2) truly(1, 0) truly(1, 2) truly(2, 0) truly(2, 1)
  :: d_step { !sourceLies && !proposal && saidPrepared == ALL -> proposal = committed }
  :: d_step { !sourceLies && !proposal -> proposal = aborted; outcome = aborted; agree() }
  :: timeout ->
     assert(!(ended(0) || ended(1) || ended(2) || outcome) || ended(0) && ended(1) && (ended(2) || outcome));
     break
  od
}
