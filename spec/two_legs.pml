/*
 * A deal of exactly two legs (D6), of which one says anything to the source and to the other leg, or falls silent.
 * The source and the honest leg never end differently. The price is that the source may wait after that leg has ended.
 * Each mutant would spare it the wait. deal.pml has the lying source, and the third leg that ends the wait safely.
 *
 * mutant ONE_WITNESS: the source ends on one leg's ending.
 * mutant FORWARDED_LOCK: the source commits on one leg's ending, if that comes with the other leg's attested lock.
 */
mtype = { undecided, voted, locked, committed, aborted };

/* order is the source's word to the legs, and the two reports are the endings that it has taken. */
mtype leg = undecided, order = undecided, outcome = undecided;
mtype honestReport = undecided, liarsReport = undecided;

/* What the honest leg has said. Its validators attest each word, so the liar can show it to anyone. */
bool saidVote, saidLock;

#ifdef ONE_WITNESS
#define convinced(how) (honestReport == how || liarsReport == how)
#elif defined(FORWARDED_LOCK)
#define convinced(how) (liarsReport == how && (honestReport == how || how == committed && saidLock))
#else
#define convinced(how) (honestReport == how && liarsReport == how)
#endif

#define ended (leg == committed || leg == aborted)

active proctype source() {
  if
  :: saidVote -> order = committed
  :: order = aborted
  fi;
  if
  :: order == aborted || convinced(aborted) -> outcome = aborted
  :: order == committed && convinced(committed) -> outcome = committed
  fi
}

active proctype honestLeg() {
  do
  :: leg == undecided -> leg = voted; saidVote = true
  :: leg == undecided -> leg = aborted
  :: leg == voted && order == aborted -> leg = aborted
  :: leg == voted && order == committed -> leg = locked; saidLock = true
  /* The only other leg is the liar, so its locked or its never is enough. */
  :: leg == locked -> leg = committed
  :: leg == voted || leg == locked -> leg = aborted
  :: ended -> honestReport = leg; break
  od
}

active proctype liar() {
  if
  :: liarsReport = committed
  :: liarsReport = aborted
  fi
}

active proctype judge() {
  ended && outcome != undecided -> assert(outcome == leg)
}
