# `doctor` misled about two stores

An independent tester, a model, found both. For `no_store`, `doctor` advised a field `documents`, with which the network file is invalid. It now names the gateway's flag. Only the tester's script shows that.

With a hung bucket, it first sent the operator to the disks and validators. `few copies` is usually a warning or an effect, so its kind comes late. It now comes first for a ledger that has halted with all its processes up. `TestAnArchiveThatHoldsUpItsLedgerComesBeforeTheHalt` shows it.
