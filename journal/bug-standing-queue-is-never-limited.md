# An overloaded ledger whose queue could not grow was never limited

The audit's `--overload` schedule failed now and then because no gateway called its ledger overloaded, while calls waited over 10 s for their block. Its pipeline keeps 3 s of calls
unanswered, and fills that window before a delay is noticed. A limit needed a queue that grows, so it was reached only by chance. The gateway's own shares cap a queue in the same way.

The ledger's flow is now also overloaded if it is late and too long for a whole stay, and has shrunk by under a sixteenth of the calls that left it. A peer's flow keeps the old rule,
since its backlog after an outage is promised a whole window.

**Cost:** after an outage, a ledger that is offered over 94% of what it carries now has calls refused until its queue is short. `TestALedgerWhoseLongQueueStandsIsLimitedR8` fails without the change.

One of three runs after that failed in another way: a ledger was silent for 28 s after all its validators lost power, waiting for every peer as one does whose disks went back. The imitated power loss took the
last, unsynced watermarks but left their traces in the machine's memory, which no real one can. Each imitated host now has a memory of its own, which it loses with its power.
