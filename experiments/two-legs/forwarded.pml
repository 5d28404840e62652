/*
 * Rules under which no party to a deal of two legs waits for a liar once the other honest party has ended.
 * LYING_SOURCE makes both legs honest. Otherwise the source and leg 0 are.
 *
 * With PROOFS, a party can show a third what another has attested. Without, it can only say so, and BELIEVE decides
 * whether the third acts on that. The first assertion fails at a split, and the second at a wait.
 */
mtype = { open, locked, committed, aborted };
mtype leg[2] = open, source = open;

/* What each party has attested to each other one. A liar's are set at will. */
bool commitTo[2], cancelTo[2], lockTo[2], neverTo[2], endingFrom[2], lockAtSource[2];

#define other (1 - me)
#define ended(x) (x == committed || x == aborted)
#ifdef PROOFS
#define shown(fact) (fact)
#elif defined(BELIEVE)
#define shown(fact) true
#else
#define shown(fact) false
#endif

proctype honestLeg(byte me) {
end:
  do
  :: atomic { leg[me] == open && cancelTo[me] -> leg[me] = aborted; neverTo[other] = true }
  :: atomic { leg[me] == open && commitTo[me] -> leg[me] = locked; lockTo[other] = true; lockAtSource[me] = true }
  :: atomic { leg[me] == locked && lockTo[me] -> leg[me] = committed; endingFrom[me] = true }
  /* The other leg's never comes with the source's cancel. */
  :: atomic { !ended(leg[me]) && neverTo[me] && shown(cancelTo[other]) -> leg[me] = aborted }
  /* A source that has committed shows the other leg's lock. */
  :: atomic { leg[me] == locked && source == committed && shown(lockAtSource[other] || lockTo[me]) -> leg[me] = committed }
  od
}

proctype honestSource() {
  if
  :: atomic { source = aborted; cancelTo[0] = true; cancelTo[1] = true }
  :: atomic { source = locked; commitTo[0] = true; commitTo[1] = true }
  fi;
end:
  do
  /* One ending is enough if it comes with the other leg's lock. */
  :: atomic { source == locked && endingFrom[0] && (endingFrom[1] || shown(lockTo[0])) -> source = committed }
  :: atomic { source == locked && endingFrom[1] && shown(lockTo[1]) -> lockAtSource[1] = true; source = committed }
  od
}

#define maybe(fact) if :: fact = true :: skip fi

init {
#ifdef LYING_SOURCE
#define one leg[0]
#define two leg[1]
  run honestLeg(0); run honestLeg(1);
  maybe(commitTo[0]); maybe(cancelTo[0]); maybe(commitTo[1]); maybe(cancelTo[1]);
  maybe(commitTo[0]); maybe(cancelTo[0]);
#else
#define one leg[0]
#define two source
  run honestLeg(0); run honestSource();
  maybe(neverTo[0]); maybe(endingFrom[1]); maybe(lockTo[0]); maybe(neverTo[0]);
#endif
  timeout;
  assert(!(ended(one) && ended(two)) || one == two);
  assert(ended(one) == ended(two))
}
