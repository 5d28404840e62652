# Repeating `member add` registered a key that had been replaced

An independent tester, a model, ran `member add` again after that member had replaced its relay's key. The command registered each relay from the file.

A member's relays now come only from its record. Looking for the same mistake found three more: `relay add` of another member's relay used this machine's copy of the record, `member add` on such a machine put back
a replaced record key, and it brought back a relay that had been removed from the roster. Each now goes by what the ledger holds. An approval lists the relays that it registers.

It costs two reads for each approval. See `TestNoRepeatedCommandBringsBackAReplacedKey` and `TestAddingAFileAgainLeavesARemovedRelayOut`.
