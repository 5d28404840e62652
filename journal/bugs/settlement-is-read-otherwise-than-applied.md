# A settlement's file could read otherwise than it acted

An independent tester, a model, found it. With two keys swapped, or `Outcome` after `outcome`, calls ended the other way from what the admin had read. A slip in an edit was misread, or refused with no line (`settlement-slips-have-no-line`).

Keys were neither signed nor compared. The reader took the last of two fields, in any case of letters.

`apply` now compares each key with its ledger's, and no call may be listed twice. A strict reader, which also reads the order of a reseating, refuses repeated and unknown fields and gives the line.

`TestASettlementThatReadsOtherwiseThanItActsIsRefused` and `TestASlipInAnEditedFileIsRefusedWithItsLine` show them.
