/*
 * One route through rotations, stolen keys, a root set by hand, a fork, a freeze and a thaw (P4, R12, R14, R15).
 *
 * Every seal that was ever made may be delivered at any time, any number of times, with all the segments up to it.
 * A thief has the keys of each set that the source has left. The source may once be restored from a backup, and
 * then seals other contents under numbers that it has used.
 *
 * mutant ANY_ROOT: the destination takes a seal from any set that it has trusted.
 * mutant FOLLOW_RESEALED: the destination follows a rotation that a later block has stated again.
 * mutant FREEZE_UNATTESTED: a contradiction freezes the source, whoever signed it.
 * mutant NO_PARDON: a thaw pardons nothing.
 */
#define SEGMENTS 3
#define SEALS 5

/* A seal's history is 0, or 1 if it has a segment that was made after the restore. rotatesTo is 0 if it ends in none. */
typedef Seal { byte segment, history, signers, rotatesTo; bool resealed, pardoned }
Seal seal[SEALS];
byte seals;

/* The source's sets are numbered from 1. Its segments up to forkedAfter are the same in both histories. */
byte made, signers = 1, history, forkedAfter = SEGMENTS;
byte rotatesTo[SEGMENTS + 1];

/* The destination. newestRoot is the latest set that it has trusted. */
byte cursor, takenHistory, root = 1, newestRoot = 1;
bool frozen;
byte i;

#define historyAt(segment, of) ((segment) > forkedAfter -> (of) : 0)

inline state(number, again) {
  seal[seals].segment = number; seal[seals].history = historyAt(number, history); seal[seals].signers = signers;
  seal[seals].rotatesTo = rotatesTo[number]; seal[seals].resealed = again;
  seals++
}

inline trust(set) { root = set; newestRoot = (set > newestRoot -> set : newestRoot) }

#ifdef ANY_ROOT
#define attested(set) ((set) <= root)
#else
#define attested(set) ((set) == root)
#endif

#ifdef FOLLOW_RESEALED
#define follows(s) (seal[s].rotatesTo > 0)
#else
#define follows(s) (seal[s].rotatesTo > 0 && !seal[s].resealed)
#endif

#ifdef NO_PARDON
#define pardoned(s) false
#else
#define pardoned(s) seal[s].pardoned
#endif

inline deliver(s) {
  if
  :: seal[s].segment <= cursor && seal[s].history != historyAt(seal[s].segment, takenHistory) && !pardoned(s) ->
     frozen = true;
     /* Only a source that has contradicted itself since the last thaw is frozen. */
     assert(history == 1 && !seal[s].pardoned)
  :: seal[s].segment > cursor && historyAt(cursor, seal[s].history) == historyAt(cursor, takenHistory) ->
     cursor = seal[s].segment; takenHistory = seal[s].history;
     if
     :: follows(s) -> trust(seal[s].rotatesTo)
     :: else
     fi
  :: else
  fi
}

#define relay(s) :: d_step { s < seals && !frozen && attested(seal[s].signers) -> deliver(s) }

#ifdef FREEZE_UNATTESTED
#define heeded(set) true
#else
#define heeded(set) attested(set)
#endif

/* Once the destination has heard that a set was replaced, that set's keys can neither deliver nor freeze. */
#define thief(set) :: d_step { set < newestRoot && !frozen && heeded(set) -> assert(false) }

#define reseal(number) :: d_step { number <= made && seals < SEALS && signers > 1 -> state(number, true) }

active proctype world() {
  do
  :: d_step { made < SEGMENTS && seals < SEALS -> made++; rotatesTo[made] = 0; state(made, false) }
  :: d_step { made < SEGMENTS && seals < SEALS && signers < 3 -> made++; rotatesTo[made] = signers + 1; state(made, false); signers++ }
  :: d_step { history == 0 && made > 0 && rotatesTo[made] == 0 -> made--; forkedAfter = made; history = 1 }
  reseal(1) reseal(2) reseal(3)

  /* These are the destination's admin. */
  :: d_step { root < signers -> trust(signers) }
  :: d_step { frozen -> frozen = false; for (i : 0 .. SEALS-1) { seal[i].pardoned = i < seals }; i = 0 }

  relay(0) relay(1) relay(2) relay(3) relay(4)
  thief(1) thief(2)
  od
}
