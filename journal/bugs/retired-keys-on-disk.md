# `admin rotate` left the retired keys on disk

It said only to back up the new ones. Retired keys can forge blocks for any reader that missed the rotation.

Deleting them at once would have been worse. The store did not sync attestations: after a loss of power a node signs its last
blocks again, back to the last checkpoint. A simulated ledger would then never have started without its old keys. The store now syncs
when it attests a rotation, which covers all earlier blocks too.

The command waits for a block of the new set, and deletes the keys of all former validators that are on its machine. Under rules 4
a node may run the release before, which does not sync, so there it only names them. It does the same for keys on other machines.
Nodes did not delete their own until [later](nodes-keep-their-retired-keys.md), since their keys may be read-only.
