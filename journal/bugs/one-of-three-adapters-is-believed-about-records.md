# One adapter of three could replace its ledger's record

An independent tester, a model, had one of three adapters serve a simulated ledger of the same name, whose record had another key and listed that one node.
Within seconds the gateway and both sound adapters had taken the record. The adapters stopped, and the gateway said "saved" of a call that the chain never got. With four adapters nothing happened.

Reads had learned that two or three adapters need two to agree. The exchange of records had its own count, over a third of the nodes, which is one.
It also served `member list`, `ferry verify`'s question about a root, and `peer raise --send`.

`quorum.Believed` now asks for two among any several adapters. It costs no speed. While one of two adapters is down, a process hears of no new member or record key, and those commands fail.
One adapter is still enough for a later record under an approved key.

`TestR20OneOfAFewAdaptersIsNotBelieved` failed without the fix.

Two other counts allowed for no liar among two or three adapters: a peer's word that it has seen no later block, and the listing behind `peer calls`. One function now serves those, the reads, the records and the admin's check of a change.
A start that waits for such a peer now needs two of its adapters, and so does `peer calls`.
I saw `TestOneOfAFewAdaptersDoesNotAnswerForItsLedger` and the end of `TestOneNodeCannotHideAnOpenCall` fail without that.
