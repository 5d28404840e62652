/*
 * Two copies of a worker that sells a stock to two pairs (W1 to W4).
 *
 * A copy may start again at any moment, and its votes reach the ledger late. Any call may expire. The worker
 * accepts a pair's second call only if it accepted the first, as when the first opens an account.
 * A gateway may pass a call in place of offering it, and such a call ends no round.
 *
 * mutant NO_BATON: every shift's votes count.
 * mutant STALE_TAKEOVER: a shift takes the baton whatever has happened since it began.
 * mutant KEEP_VOTES: taking the baton leaves the standing votes.
 * mutant NO_ROUNDS: an expiry leaves the pair's later votes.
 * mutant PASS_OFFERED: a gateway passes a call that it has offered.
 */
#define STOCK 2
#define SHIFTS 3
#define NONE 0
#define ACCEPT 1
#define REFUSE 2
#define PASS 3

/* Calls 0 and 1 are one pair's, and call 2 is the other's. */
#define CALLS 3
#define pairOf(call) ((call) / 2)
#define isNext(call) (!decided[call] && ((call) != 1 || decided[0]))

/* The ledger. The baton is a shift's name, and names start at 1. */
byte vote[CALLS], round[2], baton, version, sold;
bool decided[CALLS], executed[CALLS];

typedef Copy {
  byte shift, versionAtStart, free;
  byte round[2];
  /* given is how it has voted in the present round, or what it knows of a decided call. */
  byte given[CALLS];
  bool known[CALLS]
}
Copy copy[2];
byte shifts, i;

/* A vote is its shift, that shift's version, a call, a round and an answer. */
chan sent[2] = [1] of { byte, byte, byte, byte, byte };
/* The first shift may pass the first call. That travels apart from its votes. */
bool passed;
chan passes = [1] of { byte, byte, byte, byte, byte };
byte fromShift, fromVersion, onCall, inRound, answer;

inline start(c) {
  shifts++;
  copy[c].shift = shifts; copy[c].versionAtStart = version; copy[c].free = STOCK - sold;
  copy[c].round[0] = round[0]; copy[c].round[1] = round[1];
  for (i : 0 .. CALLS-1) { copy[c].known[i] = decided[i]; copy[c].given[i] = (executed[i] -> ACCEPT : NONE) };
  i = 0
}

#define offered(c, call) (copy[c].shift > 0 && !copy[c].known[call] && copy[c].given[call] == NONE && empty(sent[c]) && \
                          ((call) != 1 || copy[c].known[0] || copy[c].given[0] != NONE))

inline cast(c, call) {
  if
  :: copy[c].free > 0 && (call != 1 || copy[c].given[0] == ACCEPT) -> copy[c].free--; copy[c].given[call] = ACCEPT
  :: else -> copy[c].given[call] = REFUSE
  fi;
  sent[c] ! copy[c].shift, copy[c].versionAtStart, call, copy[c].round[pairOf(call)], copy[c].given[call]
}

#ifdef PASS_OFFERED
#define passable(c) (copy[c].shift == 1 && !copy[c].known[0])
#else
#define passable(c) (copy[c].shift == 1 && offered(c, 0))
#endif

inline pass(c) {
  copy[c].given[0] = (copy[c].given[0] == NONE -> PASS : copy[c].given[0]);
  passes ! copy[c].shift, copy[c].versionAtStart, 0, copy[c].round[0], PASS
}

/* The copy reads the ledger, and takes back what it had set aside for votes that can no longer take effect. */
inline learn(c) {
  for (i : 0 .. CALLS-1) {
    if
    :: !copy[c].known[i] && !executed[i] && (decided[i] || copy[c].round[pairOf(i)] != round[pairOf(i)]) ->
       copy[c].free = copy[c].free + (copy[c].given[i] == ACCEPT); copy[c].given[i] = NONE
    :: else
    fi;
    copy[c].known[i] = decided[i]
  };
  i = 0; copy[c].round[0] = round[0]; copy[c].round[1] = round[1]
}

#ifdef STALE_TAKEOVER
#define mayTakeBaton true
#else
#define mayTakeBaton (fromVersion == version)
#endif

inline count(from) {
  from ? fromShift, fromVersion, onCall, inRound, answer;
#ifndef NO_BATON
  if
  :: fromShift != baton && mayTakeBaton ->
     baton = fromShift; version++;
#ifndef KEEP_VOTES
     vote[0] = NONE; vote[1] = NONE; vote[2] = NONE
#endif
  :: else
  fi;
#else
  baton = fromShift;
#endif
  if
  :: fromShift == baton && inRound == round[pairOf(onCall)] && !decided[onCall] && vote[onCall] == NONE -> vote[onCall] = answer
  :: else
  fi;
  fromShift = 0; fromVersion = 0; onCall = 0; inRound = 0; answer = 0
}

inline close(call) {
  version = version + (vote[call] != NONE); decided[call] = true; vote[call] = NONE
}

inline obey(call) {
  executed[call] = vote[call] == ACCEPT;
  sold = sold + executed[call];
  close(call);
  assert(sold <= STOCK);
  assert(!executed[1] || executed[0])
}

inline expire(call) {
#ifndef NO_ROUNDS
  if
  :: vote[call] != REFUSE && vote[call] != PASS -> round[pairOf(call)]++; vote[1] = (call == 0 -> NONE : vote[1])
  :: else
  fi;
#endif
  close(call)
}

#define worker(c) \
  :: d_step { shifts < SHIFTS -> start(c) } \
  :: d_step { offered(c, 0) -> cast(c, 0) } \
  :: d_step { offered(c, 1) -> cast(c, 1) } \
  :: d_step { offered(c, 2) -> cast(c, 2) } \
  :: d_step { copy[c].shift > 0 -> learn(c) } \
  :: d_step { nempty(sent[c]) -> count(sent[c]) }

#define ledger(call) \
  :: d_step { isNext(call) && vote[call] != NONE -> obey(call) } \
  :: d_step { isNext(call) -> expire(call) }

active proctype world() {
  do
  worker(0) worker(1)
  :: d_step { !passed && passable(0) -> passed = true; pass(0) }
  :: d_step { nempty(passes) -> count(passes) }
  ledger(0) ledger(1) ledger(2)
  od
}
