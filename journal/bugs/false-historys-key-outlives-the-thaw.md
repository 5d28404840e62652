# A key that was made on a backup outranked the true ledger's

An independent tester, a model, followed the runbook after a ledger had run on a backup. That history had made a new encryption key, whose
number is a later time. Its peers kept it, the true ledger could read nothing, and no log said why.

Forgetting the key at a thaw would help only the peer that froze. The ledger itself sees the symptom from any peer: envelopes for a key that
it does not have, again and again, though relays bring its announcement. After four over 10 s with none that opens, the node proposes a new
key. A relay can feign that, so the wait doubles each time. The cost is one needless key in ten minutes for each node that a liar reaches.

`TestR19AKeyThatAPeerWillNotTakeIsReplacedEverMoreRarely` shows it.
