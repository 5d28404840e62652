# One large block could end a Cosmos chain's state sync for good

Two independent testers, both models, noticed by reading that the module keeps each block's record as one leaf, for good, and that the SDK's
state sync refuses a leaf of over 64 MB. A test made such a leaf from 17 calls to a contract that logs much. A raised `block_mib` would do it too.
No state sync was run.

Under rules 4 a record is kept in pieces of 16 MiB, and the query joins them. Smaller records are stored as before. A leaf that a chain
already has stays as it is.

`TestALargeRecordFitsStateSync` shows it.
