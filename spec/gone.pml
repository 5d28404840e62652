/*
 * One deal of four legs that are all locked, of which the last two may be lost at any time and settled with (R29). What
 * they have said still arrives, until the hearer's own settlement. Any settlement may roll back a leg that has committed.
 * The two that are left never end differently, and both end once they have settled with those that are lost.
 *
 * mutant NO_WAVER: a leg says doubt as soon as it has given up a lost one.
 * mutant WAVER_ABORTS: a leg takes another's waver for a doubt.
 * mutant WAVERER_COUNTS: a leg that has wavered still commits on the locks.
 * mutant WAITS_FOR_DOUBTS: a leg says doubt only once the others have.
 */
#define LEGS 4
#define ALL 15
#define bit(i) (1 << i)

mtype = { locked, committed, aborted };

/* Each leg's state and what it has said. The rest has a bit for each leg that it has heard, itself included. */
mtype leg[LEGS] = locked;
byte lost, saidWaver, saidDoubt;
byte wavers[LEGS], doubts[LEGS], nevers[LEGS];

#define acts(i) (leg[i] == locked && !(lost & bit(i)))
#define listens(i, j) (acts(i) && !(nevers[i] & bit(j)))
#define doubting(i) (doubts[i] & bit(i))

#ifdef NO_WAVER
#define wavering(i) false
#elif defined(WAITS_FOR_DOUBTS)
#define wavering(i) ((wavers[i] & bit(i)) && doubts[i] != ALL)
#else
#define wavering(i) ((wavers[i] & bit(i)) && (wavers[i] | doubts[i]) != ALL)
#endif

#ifdef WAVER_ABORTS
#define abortsNow(i) (doubting(i) && (wavers[i] | doubts[i]) == ALL)
#else
#define abortsNow(i) (doubts[i] == ALL)
#endif

#ifdef WAVERER_COUNTS
#define countsLocks(i) (!doubting(i) || wavering(i))
#else
#define countsLocks(i) (!doubting(i))
#endif

inline forget(i) { wavers[i] = 0; doubts[i] = 0; nevers[i] = 0 }

inline end(i, how) {
  leg[i] = how; forget(i);
  assert(leg[0] == locked || leg[1] == locked || leg[0] == leg[1])
}

inline weigh(i) {
  if
  :: wavering(i) -> saidWaver = saidWaver | bit(i)
  :: doubting(i) && !wavering(i) -> saidDoubt = saidDoubt | bit(i)
  :: else
  fi;
  if
  :: abortsNow(i) -> end(i, aborted)
  :: else
  fi
}

inline hearNever(i, j) { nevers[i] = nevers[i] | bit(j); doubts[i] = doubts[i] | bit(j) | bit(i); weigh(i) }

inline giveUp(i, j) {
  if
  :: !doubting(i) -> wavers[i] = wavers[i] | bit(i)
  :: else
  fi;
  hearNever(i, j)
}

/* A settlement that says that its leg has committed is heard as that leg's sure. */
#define hears(i, j) \
  :: d_step { listens(i, j) && (saidWaver & bit(j)) && !((wavers[i] | doubts[i]) & bit(j)) -> \
       wavers[i] = wavers[i] | bit(j); weigh(i) } \
  :: d_step { listens(i, j) && (saidDoubt & bit(j)) && !(doubts[i] & bit(j)) -> \
       doubts[i] = doubts[i] | bit(j); weigh(i) } \
  :: d_step { listens(i, j) && leg[j] == committed -> end(i, committed) } \
  :: d_step { listens(i, j) && leg[j] == aborted -> hearNever(i, j) } \
  :: d_step { listens(i, j) && (lost & bit(j)) -> giveUp(i, j) }

/* The locks of a lost leg may never arrive, so nothing obliges a leg to commit on them. */
proctype luck() {
  do
  :: d_step { acts(0) && countsLocks(0) -> end(0, committed) }
  :: d_step { acts(1) && countsLocks(1) -> end(1, committed) }
  :: d_step { acts(2) && countsLocks(2) -> end(2, committed) }
  :: d_step { acts(3) && countsLocks(3) -> end(3, committed) }
  :: d_step { !(lost & bit(2)) -> lost = lost | bit(2); forget(2) }
  :: d_step { !(lost & bit(3)) -> lost = lost | bit(3); forget(3) }
  :: break
  od
}

active proctype world() {
  run luck();
  do
  hears(0, 1) hears(0, 2) hears(0, 3) hears(1, 0) hears(1, 2) hears(1, 3)
  hears(2, 0) hears(2, 1) hears(2, 3) hears(3, 0) hears(3, 1) hears(3, 2)
  :: timeout -> assert(!lost || leg[0] != locked && leg[1] != locked); break
  od
}
