# A command run as root left keys that the nodes could not read

A model found it by trying a situation from other projects' bug reports: after `sudo ferry admin rotate` the ledger did not survive its next restart.

New secrets, records, certificates and their directories now get the owner of the directory above. A secret that replaces another gets that one's owner, so an admin key that is root's stays so.
Becoming the directory's owner for the whole command would have been less code, and would have locked root out of such a key.

It costs nothing. See `TestWhatRootWritesBelongsToTheOwnerOfItsPlace`.
