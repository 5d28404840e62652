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
 * The second block is large, so a copy of it is a shard: a head under the copy's name, and a piece that is named by its
 * content. A piece that lands first shows nothing until its head has, so only the other order is here. Two finished
 * shards give the block, and the faulty seat's may be false. One sound seat's store may be lost as well, or be a
 * replica. A block that a recovery cannot join is abandoned if three seats whose gates it has stopped have no finished
 * shard. Watermarks may then forget it. The recovery refuses if it sees a finished shard, or a head of any other block.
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
 * mutant HEAD_ALONE: the gate is read once the head has landed.
 * mutant THIN_SHARDS: it takes three shards to give a block.
 * mutant UNCHECKED: a recovery joins shards without comparing their hashes with the head's.
 * mutant FEW_ARE_NONE: it takes too few shards for a block that was never attested, whichever stores it has read.
 * mutant NEVER_PASSES_OVER: claims that no recovery ends before a head, and so shows that one can.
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
byte pieces;
#define piece(site, seat) bit(((site) - 1) * SEATS + (seat))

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

#define putHead d_step { isFree -> copy(seat, h) = site }
#define putPiece pieces = pieces | piece(site, seat)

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
#ifdef GATE_FIRST
  isLet; d_step { isFree -> copy(seat, h) = site; sign() };
#else
  putHead; d_step { isLet -> sign() };
#endif
  d_step { attested(site, h) -> h++ };
#ifdef HEAD_ALONE
  putHead; d_step { isLet -> sign() }; putPiece
#else
  putHead; putPiece; d_step { isLet -> sign() }
#endif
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

#define mayBeAttested(site) ((copy(0, 0) == site) + (copy(1, 0) == site) + (copy(2, 0) == site) + (lie == site) >= 2)

#define isFinished(site, seat) (seat != lost && copy(seat, 1) == site && (pieces & piece(site, seat)) != 0)
#define shards(site) (isFinished(site, 0) + isFinished(site, 1) + isFinished(site, 2))
#ifdef THIN_SHARDS
#define joins(site) (shards(site) + (lie == site) >= 3)
#else
#define joins(site) (shards(site) + (lie == site) >= 2)
#endif
#define isVouched(site) (shards(site) + (lie == site || lie == FALSE_SHARD) >= 2)
#define hasHead (0 != lost && copy(0, 1) || 1 != lost && copy(1, 1) || 2 != lost && copy(2, 1))
#define withoutShard (SEATS - (lost < SEATS) - shards(1) - shards(2) + (lie == 0))
#define FALSE_SHARD 3

inline readWhole() {
  if :: lie = 0 :: lie = 1 :: lie = 2 fi;
  if
  :: checkpoint -> kept[0] = checkpoint
  :: else ->
     if
#ifndef TAKES_EITHER
     :: mayBeAttested(1) && mayBeAttested(2) -> lie = 0; goto refuse
     :: mayBeAttested(1) && !mayBeAttested(2) -> kept[0] = 1
#else
     :: mayBeAttested(1) -> kept[0] = 1
#endif
     :: !mayBeAttested(1) && mayBeAttested(2) -> kept[0] = 2
     :: else
     fi
  fi;
  lie = 0
}

inline readShards() {
  if :: lie = 0 :: lie = 1 :: lie = 2 :: lie = FALSE_SHARD fi;
  if :: lost = 0 :: lost = 1 :: lost = SEATS fi;
  if
  :: joins(1) && joins(2) -> refused = true
  :: joins(1) && !joins(2) -> kept[1] = 1
  :: !joins(1) && joins(2) -> kept[1] = 2
#ifdef UNCHECKED
  :: isVouched(1) && lie == FALSE_SHARD -> kept[1] = FALSE_SHARD
#endif
  :: else ->
     /* With no more than the faulty seat against it, a recovery has no need to refuse an attested block. */
     assert(lost < SEATS || !attested(1, 1) && !attested(2, 1));
     assert(withoutShard < 3 || !attested(1, 1) && !attested(2, 1));
#ifndef FEW_ARE_NONE
     refused = hasHead && withoutShard < 3 || shards(1) + shards(2) > 0;
#endif
#ifdef NEVER_PASSES_OVER
     assert(refused || !hasHead);
#endif
  fi;
  lie = 0; lost = 0
}

inline read() {
  atomic { readWhole() };
  atomic {
    readShards();
    if
    :: refused -> goto refuse
    :: else
    fi
  }
}

proctype recovery() {
  byte listed, lie, lost;
  bool refused;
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
