# A cheaper block

## The problem

At 31ec329 a block with any work cost 32 ms of CPU on four validators, and a call of `trade-small` wrote 106 KB, where its transactions are 55.
A signature waited for three syncs in a row: the transactions, the lock and the decision.

## The design

- One journal takes the transactions, the lock and the decision, so the first two share a sync.
- The store's log quotes payloads from the journal, and finds them by content.
- Deleted payloads, and those of earlier blocks, leave memory.
- A lightly loaded node runs on one thread.
