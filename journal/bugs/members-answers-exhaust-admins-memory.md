# Another member's nodes took an admin's command to gigabytes

An independent tester, a model, published a record of 64 nodes that each answer `Exchange` with 32 MiB. Another member's `ferry admin relay add`
offers its record to all of them at once, and took 4.8 GiB. [The bounds on a relay's answers](record-inflates-relay-memory.md) had missed this link.

A fixed small bound would shut out a network with many large records. So one ledger's nodes share 32 MiB, and one whose answer is over its
share is asked again, with four times as much, when there is room. Equal answers are kept once, and 32 MiB of different ones. The command
took 87 MiB. The cost is further round trips for an answer over its share, which is 8 MiB with four nodes and 128 KiB with 256.
`TestR20AnotherLedgersAnswersTakeBoundedMemory` and `TestR20ALargeAnswerOnWhichNodesAgreeIsKeptOnce` show it.
