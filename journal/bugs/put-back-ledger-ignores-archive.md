# A ledger that was put back went on although its archive had later blocks

An independent tester, a model, found it with real processes. The snapshot was from between deciding a block and storing it. The ledger started from
block 26 beside an archive at block 128, and saved another call under a used index.

The archive was asked for the one block after the store's last. The node then ran that block again from its own files, which ended the proof, and
nothing asked again.

An answer now holds only for the height at which it was asked. A starting node that gets further searches again before it signs or answers. That costs
one more round of requests. The last case of `decide/testdata/start.txt` shows it.
