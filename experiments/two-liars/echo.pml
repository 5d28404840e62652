/*
 * A deal of three legs that two liars cannot split, with no forwarded proof. Legs 0 and 1 are honest. The source lies,
 * or leg 2, or with -DBOTH the two together. With one liar, all honest ledgers must also end once an honest leg has.
 *
 * A locked leg that has heard every lock, and has not doubted, is ready, and never doubts. Whoever has heard that all
 * are ready, or two echoes, echoes. A ready leg commits on three echoes, its own included. The source echoes too.
 * -DTODAY has the rule of D4 in the place of all that.
 */
#define ALL 7
#define SOURCE 3
#define bit(i) (1 << (i))
#define count(s) ((s & 1) + (s >> 1 & 1) + (s >> 2 & 1) + (s >> 3 & 1))

mtype = { prepared, locked, committed, aborted };

bool sourceLies, legLies;
mtype leg[3] = prepared, proposal;
byte saidLocked, saidDoubt, saidReady, saidEcho;
byte locks[3], doubts[3], nevers[3], readies[4], echoes[4];

#define honest(i) (i < 2 || i == 2 && !legLies || i == SOURCE && !sourceLies)
#define open(i) (honest(i) && (leg[i] == prepared || leg[i] == locked))
#define ended(i) (leg[i] == committed || leg[i] == aborted)
#define has(set, i) (set & bit(i))
#define says(j, word) (!honest(j) || word)

inline end(i, how) {
  leg[i] = how; locks[i] = 0; doubts[i] = 0; nevers[i] = 0; readies[i] = 0; echoes[i] = 0;
  assert(!((leg[0] == committed || leg[1] == committed || leg[2] == committed) &&
    (leg[0] == aborted || leg[1] == aborted || leg[2] == aborted)))
}

inline echo(i) {
  if
  :: readies[i] == ALL || count(echoes[i]) >= 2 -> saidEcho = saidEcho | bit(i); echoes[i] = echoes[i] | bit(i)
  :: else
  fi
}

#ifdef TODAY
#define commits(i) (leg[i] == locked && (has(saidReady, i) || echoes[i] & ALL))
#define echoed(j) (j != SOURCE && says(j, leg[j] == committed))
#else
#define commits(i) (has(saidReady, i) && count(echoes[i]) >= 3)
#define echoed(j) says(j, has(saidEcho, j))
#endif

inline weigh(i) {
  if
  :: locks[i] == ALL && !has(doubts[i], i) -> saidReady = saidReady | bit(i); readies[i] = readies[i] | bit(i)
  :: else
  fi;
  echo(i);
  if
  :: commits(i) -> end(i, committed)
  :: !commits(i) && doubts[i] == ALL -> end(i, aborted)
  :: else
  fi
}

#define takes(j, guard, set, then) :: d_step { free(j) && guard && !has(set, j) -> set = set | bit(j); then }

#define hears(i, j) \
  takes(j, open(i) && says(j, has(saidLocked, j)), locks[i], weigh(i)) \
  takes(j, open(i) && says(j, has(saidDoubt, j)), doubts[i], weigh(i)) \
  takes(j, open(i) && says(j, has(saidReady, j)), readies[i], weigh(i)) \
  takes(j, open(i) && echoed(j), echoes[i], weigh(i)) \
  takes(j, open(i) && !has(saidReady, i) && says(j, leg[j] == aborted), nevers[i], \
    doubts[i] = doubts[i] | bit(j) | bit(i); saidDoubt = saidDoubt | bit(i); weigh(i))

#define obeys(i) \
  :: d_step { free(SOURCE) && open(i) && leg[i] == prepared && says(SOURCE, proposal == committed) -> \
       leg[i] = locked; saidLocked = saidLocked | bit(i); locks[i] = locks[i] | bit(i); weigh(i) } \
  :: d_step { free(SOURCE) && open(i) && leg[i] == prepared && says(SOURCE, proposal == aborted) -> end(i, aborted) } \
  takes(SOURCE, open(i) && echoed(SOURCE), echoes[i], weigh(i)) \
  takes(i, proposal == committed && !has(saidEcho, SOURCE) && says(i, has(saidReady, i)), readies[SOURCE], \
    echo(SOURCE)) \
  takes(i, proposal == committed && !has(saidEcho, SOURCE) && echoed(i), echoes[SOURCE], echo(SOURCE))

/* Liars may fall silent for good at any time. */
bool silent;
#define free(j) (honest(j) || !silent)

active proctype world() {
#ifdef BOTH
  sourceLies = true; legLies = true;
#else
  if :: sourceLies = true :: legLies = true fi;
#endif
  do
  obeys(0) obeys(1) obeys(2)
  hears(0, 1) hears(0, 2) hears(1, 0) hears(1, 2) hears(2, 0) hears(2, 1)
  :: d_step { !sourceLies && !proposal -> proposal = committed }
  :: d_step { !sourceLies && !proposal -> proposal = aborted }
  :: d_step { !silent -> silent = true }
  :: timeout ->
#ifndef BOTH
     assert(!(ended(0) || ended(1) || ended(2)) || ended(0) && ended(1) && (ended(2) || legLies));
#endif
     break
  od
}
