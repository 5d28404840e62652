# An upgrade of the package could give any directory to the user `ferry`

A model found it by reading. With `/var/lib/ferry/certs` replaced by a link to `/etc/ferry`, the next installation made `ferry` the owner of that. Any other directory would do, so whoever ran as `ferry` could become root.

**Cause.** `postinst` ran `install -d -o ferry` as root on paths inside that user's home, and `install` follows links.

**Fix.** The user makes those directories itself. Root touches only paths whose parents are its own. An upgrade no longer resets the owner or mode of a directory in the home.

**Test.** `TestThePackageDoesNothingAsRootInsideItsUsersHome`. `deploy/check-package`, which needs root, plants such a link.
