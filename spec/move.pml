/*
 * The fence of gate.pml through a move, a store that is out of reach, and two recoveries at once. Whatever is attested
 * is kept by every recovery that finishes, and of two that both confirm a block, one has read the other's.
 *
 * Three seats are sound, and the faulty one signs anything and shows a reader nothing. They begin at the old store. The
 * admins' order reaches each at any time, or never. It then opens a gate at the new store, and closes its old one
 * before it first signs there. The old store may be out of reach for any seat at any time.
 *
 * Each recovery has a kit that names either store. It announces its generation there, stops the others, counts the
 * gates that nobody has left, and reads. The new store needs a checkpoint first, of whose two signers the faulty
 * seat may be one. Its validators then sign one block.
 *
 * mutant NEVER_CLOSES: a seat that moves leaves its old gate open.
 * mutant PASSES_STOP: it moves on though its old gate has a stop.
 * mutant COUNTS_LEFT: a recovery counts the gates that have been left.
 * mutant COUNTS_ARRIVING: it counts a gate whose seat has yet to try to close its old one.
 * mutant NO_QUORUM: it goes on with one gate.
 * mutant COUNTS_AHEAD: it counts a gate whose seat had copied a block to the old store, which the new one lacks.
 * mutant LISTS_FIRST: it lists the generations before it announces its own.
 * mutant FILE_MOVES: an old file takes a seat back to no archive.
 * mutant BLIND_IS_SAFE: claims that an old kit is safe after a move that could not close its gates, and so shows a limit.
 */
#define OLD 0
#define NEW 1
#define bit(seat) (1 << (seat))
#define isTwo(seats) ((seats) & ((seats) - 1))

/* Each store has sets of seats, and sets of generations. The first generation is bit 0. */
byte opened[2], left[2], stopped[2], copied[2], checkpointed, ahead, arrived;
byte announced[2], ended[2], copiedBy[2];

/* blind says that a seat has signed at the new store while its old gate was open. */
byte signers;
bool blind;

/* These are sets of recoveries: those that have finished, at the old store, with the block, and so on. */
byte finished, atOld, kept, confirmed, hasRead;

#ifdef BLIND_IS_SAFE
#define excused 0
#else
#define excused (blind -> atOld : 0)
#endif

inline check() {
  assert(!isTwo(signers) || (finished & ~excused & ~kept) == 0);
  assert(!isTwo(confirmed & ~excused) || hasRead)
}

proctype validator(byte seat) {
  byte at;
  bool departed;
  do
  :: d_step { at == OLD -> at = NEW; opened[NEW] = opened[NEW] | bit(seat); ahead = ahead | copied[OLD] & bit(seat) };
     !(ended[NEW] & 1)
  :: at == NEW && !departed ->
     if
#ifdef NEVER_CLOSES
     :: departed = true
#elif defined(PASSES_STOP)
     :: d_step { left[OLD] = left[OLD] | bit(seat); departed = true }
#else
     :: d_step { !(stopped[OLD] & bit(seat)) -> left[OLD] = left[OLD] | bit(seat); departed = true }
#endif
     :: d_step { blind = true; departed = true }
     fi;
     arrived = arrived | bit(seat)
  :: d_step {
       departed && !(checkpointed & bit(seat)) ->
       checkpointed = checkpointed | bit(seat); copied[NEW] = copied[NEW] | signers & bit(seat)
     }
  :: d_step { !(signers & bit(seat)) && (at == OLD || departed) -> copied[at] = copied[at] | bit(seat) };
     d_step { !(stopped[at] & bit(seat)) -> signers = signers | bit(seat); check() }
#ifdef FILE_MOVES
  :: d_step { signers = signers | bit(seat); check() }
#endif
  od
}

#ifdef COUNTS_LEFT
#define gates stopped[at]
#elif defined(COUNTS_ARRIVING)
#define gates (stopped[at] & ~left[at])
#else
#define gates (stopped[at] & ~left[at] & (at == NEW -> arrived : 7))
#endif

#ifdef COUNTS_AHEAD
#define isWhole (at == OLD || checkpointed)
#else
#define isWhole (at == OLD || checkpointed && (copied[NEW] || !(opened[NEW] & ahead) || isTwo(opened[NEW] & ~ahead)))
#endif

#ifdef NO_QUORUM
#define isCovered gates
#else
#define isCovered isTwo(gates)
#endif

/* A recovery that refuses takes no more steps. */
proctype recovery(byte own) {
  byte at, listed;
  if :: at = OLD :: at = NEW fi;
#ifdef LISTS_FIRST
  listed = announced[at]; announced[at] = announced[at] | own;
#else
  announced[at] = announced[at] | own; listed = announced[at];
#endif
  d_step { ended[at] = ended[at] | 1 | listed & ~own; listed = 0 };
  stopped[at] = stopped[at] | opened[at];
  d_step {
    isCovered && isWhole ->
    finished = finished | own;
    atOld = atOld | (at == OLD -> own : 0);
    kept = kept | (copied[at] -> own : 0);
    hasRead = hasRead | (copiedBy[at] -> own : 0);
    check()
  };
  copiedBy[at] = copiedBy[at] | own;
  d_step { !(ended[at] & own) -> confirmed = confirmed | own; check() }
}

init {
  atomic {
    opened[OLD] = 7;
    run validator(0); run validator(1); run validator(2);
    run recovery(2); run recovery(4)
  }
}
