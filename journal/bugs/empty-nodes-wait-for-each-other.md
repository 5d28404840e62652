# Empty nodes waited for each other, and copied nothing

An independent tester, a model, ran random operator's steps. One restored a validator and a spare, and left three validators empty with their watermarks. The three
never began to copy, and advised the restore that had just been made. Three lost data disks did the same in one run of two.

A node that is not working copies as soon as one peer is far ahead, unless another offers its next block. A peer reports its watermark as the last block that it has
decided, so each empty node took the other two for such an offer. With no spare, two validators that are ahead settle the matter by another rule, which hid this.

A decided block now counts as an offer only if it is the one right after the peer's own height. Whom the copy believes is unchanged. Another fix of this
release has since raised that to over half of the nodes where some are spares, so two of five no longer supply the history. `ferry restore` says so.

The fix costs a needless copy to a starting node whose only near peer has two unattested blocks.

`TestPeersThatHaveLostTheirBlocksKeepNoNodeFromCopying` shows it, and was seen to fail without the fix.
