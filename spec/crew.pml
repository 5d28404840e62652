/*
 * Two copies of a worker that share its pairs, and sell from a stock in their common database (W3, W5).
 *
 * The first pair may change hands at any moment, and a copy may go on with it after that. Its votes reach the
 * ledger late, and any call may expire. The worker accepts a pair's second call only if it accepted the first.
 *
 * mutant ANY_SHIFT: a vote counts though its pair has changed hands.
 * mutant SAME_SHIFT: a pair that comes back to a copy has its old shift again.
 * mutant DROP_AT_RESTART: a copy drops a pair's reservations when it is offered the pair anew.
 * mutant RESERVE_DECIDED: a copy reserves for a call whose verdict the database has.
 */
#define STOCK 2
#define MOVES 2
#define NONE 0
#define ACCEPT 1
#define REFUSE 2

/* Calls 0 and 1 are one pair's. Call 2 is the other's, and wants the whole stock. */
#define CALLS 3
#define pairOf(call) ((call) / 2)
#define wants(call) (1 + pairOf(call))
#define isNext(call) (!decided[call] && ((call) != 1 || decided[0]))

/* The ledger. A vote stands while its stamp is the pair's: the copy, and the shift plus the rounds that have ended. */
byte vote[CALLS], stamp[CALLS], owner[2], shift[2], round[2], moves, sold;
bool decided[CALLS], executed[CALLS];
#define stampOf(pair) (16 * (owner[pair] + 1) + shift[pair] + round[pair])
#ifdef ANY_SHIFT
#define counts(s, pair) ((s) == stampOf(pair) || round[pair] == 0)
#else
#define counts(s, pair) ((s) == stampOf(pair))
#endif
#define standing(call) (counts(stamp[call], pairOf(call)) -> vote[call] : NONE)

/* The database. A reservation is a row for its call, which only the call's verdict deletes. */
byte free = STOCK;
bool reserved[CALLS], applied[CALLS];

typedef Copy {
  /* A pair's stamp is zero unless the copy believes that it has the pair. */
  byte stamp[2];
  byte given[CALLS]
}
Copy copy[2];
byte i;

chan sent[2] = [1] of { byte, byte, byte };
byte onCall, withStamp, answer;

inline move(pair) {
  moves++; owner[pair] = 1 - owner[pair];
#ifndef SAME_SHIFT
  shift[pair] = moves
#endif
}

/* The copy's gateway reads the ledger, and offers the pair anew or no more. */
inline learn(c, pair) {
  copy[c].stamp[pair] = (owner[pair] == c -> stampOf(pair) : 0);
  for (i : 2 * pair .. 1 + pair) {
    copy[c].given[i] = (owner[pair] != c || !decided[i] -> NONE : (executed[i] -> ACCEPT : REFUSE))
  };
  i = 0
}

#define outdated(c, pair) (copy[c].stamp[pair] != (owner[pair] == c -> stampOf(pair) : 0))
#define offered(c, call) (copy[c].stamp[pairOf(call)] > 0 && copy[c].given[call] == NONE && empty(sent[c]) && \
                          ((call) != 1 || copy[c].given[0] != NONE))
#ifdef RESERVE_DECIDED
#define isOpen(call) true
#else
#define isOpen(call) (!applied[call])
#endif

inline cast(c, call) {
  if
  :: isOpen(call) && (reserved[call] || free >= wants(call)) && (call != 1 || copy[c].given[0] == ACCEPT) ->
     free = free - (reserved[call] -> 0 : wants(call)); reserved[call] = true; copy[c].given[call] = ACCEPT
  :: else -> copy[c].given[call] = REFUSE
  fi;
  /* Nothing would ever delete such a row. */
  assert(!(reserved[call] && applied[call]));
  sent[c] ! call, copy[c].stamp[pairOf(call)], copy[c].given[call]
}

inline count(c) {
  sent[c] ? onCall, withStamp, answer;
  if
  :: counts(withStamp, pairOf(onCall)) && !decided[onCall] && standing(onCall) == NONE ->
     vote[onCall] = answer; stamp[onCall] = withStamp
  :: else
  fi;
  onCall = 0; withStamp = 0; answer = 0
}

inline close(call) { decided[call] = true; vote[call] = NONE; stamp[call] = 0 }

inline obey(call) {
  executed[call] = vote[call] == ACCEPT;
  sold = sold + executed[call] * wants(call);
  close(call);
  assert(sold <= STOCK);
  assert(!executed[1] || executed[0])
}

inline expire(call) { round[pairOf(call)] = round[pairOf(call)] + (standing(call) != REFUSE); close(call) }

inline apply(call) {
  free = free + (reserved[call] && !executed[call]) * wants(call);
  reserved[call] = false; applied[call] = true
}

#define worker(c) \
  :: d_step { outdated(c, 0) -> learn(c, 0) } \
  :: d_step { outdated(c, 1) -> learn(c, 1) } \
  :: d_step { offered(c, 0) -> cast(c, 0) } \
  :: d_step { offered(c, 1) -> cast(c, 1) } \
  :: d_step { offered(c, 2) -> cast(c, 2) } \
  :: d_step { nempty(sent[c]) -> count(c) }

#define ledger(call) \
  :: d_step { isNext(call) && standing(call) != NONE -> obey(call) } \
  :: d_step { isNext(call) -> expire(call) } \
  :: d_step { decided[call] && !applied[call] -> apply(call) }

active proctype world() {
  do
  worker(0) worker(1)
  :: d_step { moves < MOVES -> move(0) }
#ifdef DROP_AT_RESTART
  :: d_step { offered(0, 0) && reserved[0] -> free++; reserved[0] = false }
#endif
  ledger(0) ledger(1) ledger(2)
  od
}
