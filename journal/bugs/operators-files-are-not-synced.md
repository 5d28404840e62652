# A settlement, an order or a proof could be lost after its command had ended

An independent tester, a model, cut the power after `settlement draft`, `admin reseat` and `proof --out`, and found their files unsynced.

**Cause.** They were written in place with no sync. `settlement sign` and a second admin's `admin reseat` also cut the file short first, so a full disk lost what had been entered by hand.

**Fix.** They and the evidence of a freeze now write as the network file is written: a new file is synced, and takes the old one's name, mode and owner. A pipe or a device is still written to. The directory must now be writable.

**Test.** `TestAnEditedFileIsReplacedWholeAndItsLinkStays` fails on a write in place. No test cuts the power.
