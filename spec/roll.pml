/*
 * One live copy of a worker and one waiting call, beside any number of copies that died with their gateway (W5).
 *
 * The live copy may have a place, be about to join, or sit out. Lots may go to any copy. A step is one exchange between
 * the gateway and the ledger, and the call reaches the live copy in so many steps, however many places there are.
 *
 * mutant ONE_AT_A_TIME: a dead copy is summoned only when the call has reached it.
 * mutant LAST_STAYS: nothing takes out the last copy.
 * mutant NO_ROOM: a copy that finds the crew full summons nobody.
 */
#define PLACES 64
#define STEPS 5

byte dead, steps;
bool joined, sitsOut, served;

/* A summons spares the last copy. */
#define spared (joined -> 0 : 1)

inline deal() {
  if
  :: joined -> served = true
  :: dead > 0
  fi
}

inline join() {
  if
  :: dead < PLACES -> joined = true; deal()
  :: else ->
#ifndef NO_ROOM
     dead = spared;
#endif
     skip
  fi
}

/* The call's copy is summoned, and the next step follows from its silence. */
inline summon() {
  steps++;
  if
  :: dead > spared ->
#ifdef ONE_AT_A_TIME
     dead--;
#else
     dead = spared;
#endif
     deal()
  :: else ->
#ifndef LAST_STAYS
     dead = 0; sitsOut = false;
#endif
     skip
  fi
}

active proctype world() {
  select (dead : 1 .. PLACES);
  if
  :: dead < PLACES -> joined = true
  :: sitsOut = true
  :: skip
  fi;
  do
  :: served -> break
  :: else ->
     steps++;
     if
     :: joined || sitsOut -> summon()
     :: else -> join()
     fi;
     assert(steps <= STEPS)
  od
}
