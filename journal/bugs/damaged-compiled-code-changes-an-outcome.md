# A damaged file of compiled code changed an outcome

Two independent testers, both models, found it with real processes. One zeroed sector in `modules/` made 30+2+10 execute as 0, and one changed bit crashed a node at every start.

wazero's checksum covers the code, but not the table of where each function begins. A restore also copied that folder to every node, so one damaged or doctored backup reached them all.

A node now writes the SHA-256 of a module's folder beside it, and compiles again unless the folder still has that. A restore leaves the folder out. Keeping no compiled code was simpler,
but a tester had measured a cold start with 16 modules at 1,733 MiB against 906, and each takes 3 s.

The cost is one more reading of the file at a start, and one compiling after the upgrade or a restore. The digest has no key, so it does not stop whoever can write to the node's data.

`TestM4ABadDiskRefusesNoModule` and `TestM4ARestoreCopiesNoNativeCode` fail without the fix.
