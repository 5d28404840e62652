# A bucket that the validators share

One faulty validator can write a stop there, delete the others' gates, or take the names of their next copies. `TestAFaultyValidatorHaltsNoOtherThatSharesItsStore` shows the halt.

## No rule for the nodes can end it

Every node has the same rights in the bucket, which include deletion, since they prune. Take two runs.

1. A recovery has stopped the gates, and new validators run elsewhere. The faulty one then deletes the gates and the stop.
2. There has been no recovery. The faulty one deletes the gates.

The bucket is the same in both. Validators that sign in the second run sign in the first, and confirm calls that are lost. So they must halt in both.
Nor do they need that argument: a node that deletes each copy as it lands leaves the others none that a recovery would read, and [the fence](gates.md) then forbids every signature.

| Option | Why it fails |
|---|---|
| Heed only a stop that the admins have signed | It leaves deletion. And a restore runs from a kit, which has no admin's key. |
| Open a lost gate again | That is the first run. |
| Read gates from the bucket's versions | It needs a policy that few stores have, and a listing for each block. A taken name still halts a validator, and to write over one lets a twin sign. |
| Refuse a shared bucket | Every ledger that followed the manual of 0.7.0 has one, and each would store its history four times. A node can probe only its own rights, so the store's policy is still the operator's word. |

Only the store can tell the nodes apart. The list of stores does that with four buckets, or with four prefixes of one, and [a faulty one of those](bugs/one-store-holds-up-the-others.md) holds nobody up.

## The two halts of a cold start

Both are left only for a ledger with no bucket, which is simulated, on loopback or under rules 7. [The one reader](one-reader.md) has the proof for a false copy, and [this entry](bugs/stranger-that-is-down-halts-a-rebooted-ledger.md) for a member that only a peer has approved.
The tester's script for the second keeps its off-site blocks in a directory, which may go back with the disks, and is still wrong. With a bucket it has a call ended 1.2 s after the start.
