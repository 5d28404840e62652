/*
 * The fence: a block is attested only if every later recovery reads it.
 *
 * A generation has four seats. One is faulty: it signs anything, and shows a reader any copy. The sound ones run at two
 * sites, as after a snapshot is resumed, and each site decides blocks of its own. Two of those seats have no gate at
 * first, as after a rotation. Every request to the archive is a step, so anyone may pause between any two.
 *
 * A validator opens its gate and looks for the generation's stop, once. For each block it creates its copy, reads its
 * gate, and signs. Pruning raises the gates' floors, and then deletes the copies that a checkpoint stands for. A
 * recovery stops the generation, lists the gates, stops each, and reads. It refuses if two blocks tie for a height.
 *
 * mutant OVERWRITES: a copy is written even if its name is taken.
 * mutant GATE_FIRST: the gate is read before the copy has landed.
 * mutant NO_FLOOR: pruning deletes without raising the floors.
 * mutant ONLY_GATES: a recovery stops the gates that it lists, and not the generation.
 * mutant GENERATION_LAST: it lists the gates before it stops the generation.
 * mutant LOOKS_FIRST: a validator looks for the generation's stop before it opens its gate.
 * mutant REOPENS: opening a gate erases its stop.
 * mutant READS_FIRST: a recovery goes by what it read before its stops.
 * mutant TAKES_EITHER: it takes one of two blocks that tie.
 * mutant NEVER_RECOVERS: claims that no recovery keeps two attested blocks, and so shows that one can.
 */
#define SEATS 3
#define HEIGHTS 2
#define bit(seat) (1 << (seat))

/* The archive. A copy, the checkpoint and a kept block are each the number of their site, or zero. */
byte copies[SEATS * HEIGHTS], checkpoint;
byte opened = 1, stopped, floored;
bool generationStopped;
#define copy(seat, h) copies[(seat) * HEIGHTS + (h)]

/* The signers of a site's block. Two sound ones and the faulty one attest it, and who they were is then forgotten. */
#define ATTESTED 7
byte signatures[2 * HEIGHTS];
#define signers(site, h) signatures[((site) - 1) * HEIGHTS + (h)]
#define attested(site, h) (signers(site, h) == ATTESTED)

byte kept[HEIGHTS];
bool recovered;
#define isKept(site, h) (!attested(site, h) || kept[h] == site)

inline check() {
  assert(!(attested(1, 0) && attested(2, 0)));
  assert(!recovered || isKept(1, 0) && isKept(1, 1) && isKept(2, 0) && isKept(2, 1))
}

inline open() {
  opened = opened | bit(seat);
#ifdef REOPENS
  stopped = stopped & ~bit(seat)
#endif
}

#ifdef OVERWRITES
#define isFree true
#else
#define isFree (copy(seat, h) != 3 - site)
#endif
#define isLet (!(stopped & bit(seat)) && !(h == 0 && floored & bit(seat)))

inline sign() {
  if
  :: signers(site, h) & ~bit(seat) -> signers(site, h) = ATTESTED
  :: else -> signers(site, h) = bit(seat)
  fi;
  check()
}

/* A validator that is refused takes no more steps. */
proctype validator(byte site; byte seat) {
  byte h;
  if
  :: seat == 0
#ifdef LOOKS_FIRST
  :: seat > 0 && !generationStopped -> d_step { open() }
#else
  :: d_step { seat > 0 -> open() }; !generationStopped
#endif
  fi;
  do
#ifdef GATE_FIRST
  :: h < HEIGHTS && isLet; d_step { isFree -> copy(seat, h) = site; sign() }; d_step { attested(site, h) -> h++ }
#else
  :: d_step { h < HEIGHTS && isFree -> copy(seat, h) = site }; d_step { isLet -> sign() };
     d_step { attested(site, h) -> h++ }
#endif
  od
}

/* A floor is raised by compare-and-swap, and never on a gate that is stopped. */
proctype pruner() {
  byte listed;
  atomic {
    if
    :: attested(1, 0) -> checkpoint = 1
    :: attested(2, 0) -> checkpoint = 2
    fi;
    listed = opened
  };
#ifndef NO_FLOOR
  d_step { !(stopped & listed) -> floored = listed; listed = 0 };
#endif
  d_step { copy(0, 0) = 0; copy(1, 0) = 0; copy(2, 0) = 0; listed = 0 }
}

#define mayBeAttested(site) ((copy(0, h) == site) + (copy(1, h) == site) + (copy(2, h) == site) + (lie == site) >= 2)

inline read() {
  do
  :: atomic {
       h < HEIGHTS ->
       if :: lie = 0 :: lie = 1 :: lie = 2 fi;
       if
       :: h == 0 && checkpoint -> kept[h] = checkpoint
       :: else ->
          if
#ifndef TAKES_EITHER
          :: mayBeAttested(1) && mayBeAttested(2) -> goto refuse
          :: mayBeAttested(1) && !mayBeAttested(2) -> kept[h] = 1
#else
          :: mayBeAttested(1) -> kept[h] = 1
#endif
          :: !mayBeAttested(1) && mayBeAttested(2) -> kept[h] = 2
          :: else
          fi
       fi;
       lie = 0; h++
     }
  :: h == HEIGHTS -> break
  od
}

proctype recovery() {
  byte listed, h, lie;
#ifdef READS_FIRST
  read();
#endif
#if defined(ONLY_GATES)
  listed = opened;
#elif defined(GENERATION_LAST)
  listed = opened; generationStopped = true;
#else
  generationStopped = true; listed = opened;
#endif
  stopped = stopped | listed & 1;
  stopped = stopped | listed & 2;
  d_step { stopped = stopped | listed & 4; listed = 0 };
#ifndef READS_FIRST
  read();
#endif
  atomic { recovered = true; check() };
#ifdef NEVER_RECOVERS
  assert(!attested(1, 1));
#endif
refuse:
  skip
}

init {
  atomic {
    run validator(1, 0); run validator(1, 1); run validator(1, 2);
    run validator(2, 0); run validator(2, 1); run validator(2, 2);
    run pruner(); run recovery()
  }
}
