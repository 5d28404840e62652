# A replay needed the ledger to deny every unsent row

An independent tester, a model, found two halts. Beside 400,000 unsent rows a replay of one event took 72 s, and a sound call stalled. And with one unsent row, a replay never ended while a member had been down since the ledger's last boot. No release had either.

**Cause.** To find the rows whose keys had been withdrawn, a replay looked up all of them. A ledger with an unheard peer denies no key. Each pair also looked up whole pages of rows, to find those whose answers the replay needs, so one unsent row could hold those answers back.

**Fix.** Under rules 8 the ledger [lists each service's withdrawn keys](../limits-of-a-replay.md#finding-the-withdrawn-rows), and a replay reads that list. While the database is held, a pair looks up only the rows that are known to have calls. Nothing in a replay needs a denial.

**Cost.** A withdrawn key is stored a second time, in full. A copy's first replay reads all of its service's list. A row that is cancelled during a replay gets its outcome only after that.

**Tests.** `TestAReplayEndsBesideUnsentRowsWhileAnotherMemberIsUnheard` and `TestR7AServiceListsEachOfItsOwnKeysThatWasBarredOnce`.
