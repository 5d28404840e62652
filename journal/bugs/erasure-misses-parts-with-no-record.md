# An erasure misses parts that a backup has with no head and no record

**Found by** a developer, a model. It is open.

**How it shows.** A backup copies `~names/` and `~loose/`, an upload begins, and the backup then copies some of its parts. Once that backup is the store, an erasure of the document leaves them.

**Cause.** A folder's name comes from the salt, and only the head and the records tie it to an ID. The upload had no ID yet, so nothing that was in the store at that moment could have named one.

**Why it stays.** So an erasure cannot find those parts, and the only cure is to destroy every folder that nothing names. But a store that is being copied back looks just so: in the order of names,
half of its folders come before their heads, and all before their records. The gateways redo their erasures at that very time. A day between two looks would still destroy live documents in any restore that takes longer. That is a worse bug, so it was not built.

**Test.** `TestA5AnErasureFindsPartsThatABackupHasWithNoRecord`, which is expected to fail.
