/*
 * One pair's calls, from saving to outcome (P2, P3, R3, R4, R11).
 *
 * Each ledger has a tip, which a reorg or crash may throw away, and a final state. Carriers may be stale or
 * doubled, the destination's clock runs freely, a handler may stall, and a callback may fail for a while.
 *
 * mutant SOURCE_TIMEOUT: the source gives up on a call by itself.
 * mutant CARRY_TIP: relays carry blocks that are not final.
 */
#define CALLS 3
#define OPEN 0
#define EXECUTED 1
#define ROLLED_BACK 2

typedef Source { byte saved, receipts, applied; byte payload[CALLS]; byte receipt[CALLS]; byte outcome[CALLS] }
typedef Destination { byte received, decided; bool running; byte payload[CALLS]; byte verdict[CALLS]; byte runs[CALLS] }

Source source, finalSource;
Destination destination, finalDestination;
/* The destination's clock is past the deadlines of the calls below this index. */
byte expired;
byte i;

#ifdef CARRY_TIP
#define shownSource source
#define shownDestination destination
#else
#define shownSource finalSource
#define shownDestination finalDestination
#endif

inline copySource(to, from) {
  to.saved = from.saved; to.receipts = from.receipts; to.applied = from.applied;
  for (i : 0 .. CALLS-1) { to.payload[i] = from.payload[i]; to.receipt[i] = from.receipt[i]; to.outcome[i] = from.outcome[i] };
  i = 0
}

inline copyDestination(to, from) {
  to.received = from.received; to.decided = from.decided; to.running = from.running;
  for (i : 0 .. CALLS-1) { to.payload[i] = from.payload[i]; to.verdict[i] = from.verdict[i]; to.runs[i] = from.runs[i] };
  i = 0
}

inline save(text) { source.payload[source.saved] = text; source.saved++ }

inline decide(as) { destination.verdict[destination.decided] = as; destination.decided++; destination.running = false }

inline checkPromises() {
  for (i : 0 .. CALLS-1) {
    assert(finalDestination.runs[i] <= 1);
    assert(finalSource.outcome[i] == OPEN || finalSource.outcome[i] == finalDestination.verdict[i] ||
           finalDestination.verdict[i] == OPEN);
#ifndef SOURCE_TIMEOUT
    /* That mutant must fail by disagreeing with a verdict, and not merely by coming before one. */
    assert(finalSource.outcome[i] == OPEN || finalDestination.verdict[i] != OPEN);
#endif
    assert(finalDestination.verdict[i] == OPEN || i < finalSource.saved && finalDestination.payload[i] == finalSource.payload[i]);
    assert(i == 0 || finalDestination.verdict[i] == OPEN || finalDestination.verdict[i-1] != OPEN);
    assert(i == 0 || finalSource.outcome[i] == OPEN || finalSource.outcome[i-1] != OPEN)
  };
  i = 0
}

#define waiting (destination.decided < destination.received)

active proctype world() {
  do
  :: d_step { source.saved < CALLS -> save(1) }
  :: d_step { source.saved < CALLS -> save(2) }

  /* A carrier offers any message that it was shown, and only the next one is taken. */
  :: d_step { destination.received < shownSource.saved ->
       destination.payload[destination.received] = shownSource.payload[destination.received]; destination.received++ }
  :: d_step { source.receipts < shownDestination.decided ->
       source.receipt[source.receipts] = shownDestination.verdict[source.receipts]; source.receipts++ }

  :: d_step { expired < CALLS -> expired++ }
  :: d_step { waiting && !destination.running && destination.decided >= expired ->
       destination.runs[destination.decided]++; destination.running = true }
  :: d_step { destination.running && destination.decided >= expired -> decide(EXECUTED) }
  /* The handler refuses, or stalls for too long. */
  :: d_step { destination.running -> decide(ROLLED_BACK) }
  :: d_step { waiting && destination.decided < expired -> decide(ROLLED_BACK) }

  /* While a callback fails, this step is not taken. */
  :: d_step { source.applied < source.receipts -> source.outcome[source.applied] = source.receipt[source.applied]; source.applied++ }
#ifdef SOURCE_TIMEOUT
  :: d_step { source.applied < source.saved && source.applied >= source.receipts ->
       source.outcome[source.applied] = ROLLED_BACK; source.applied++ }
#endif

  :: d_step { copySource(finalSource, source); checkPromises() }
  :: d_step { copyDestination(finalDestination, destination); checkPromises() }
  :: d_step { copySource(source, finalSource) }
  :: d_step { copyDestination(destination, finalDestination) }
  od
}
