# The archive lacked one block's attestation, and restored nothing

An independent tester, a model, found two ways to a bucket that had every block and from which `restore` refused, with "too few copies". Doctor saw nothing.

An off-site block is copied before it is signed, so its attestation comes with the next block's copies. Twice those lacked it:

- The operator went on without the bucket, as the manual says. The next block was then copied in the other way, with only its own attestation. A node without off-site blocks now copies its last attested record at each start.
- After a power cut, `calls --from` stored a block that was only decided, while the attestation of the one before was lost. The node then copied it so, even over a copy that had it.
  A node now copies such a block only once the one before is attested, and with that attestation. Such a start takes one upload longer.

My first version made a reseating's block wait too. Another tester, a model, showed a halt: restored nodes that lacked the last attestation wanted it from the new validators, of which the others already had the old one. A generation's base
does not wait now, since its first block brings those attestations. `TestAReseatGoesOnFromABlockWhoseAttestationOnlyTheRestoredNodesLack` shows that.

A bucket that already has such a gap is whole again after its next checkpoint, once that block's span is archived.

`TestGoingOnWithoutTheArchiveLeavesItWhole` and `TestReadingNodesAfterAPowerCutLeavesTheArchiveWhole` show it.
