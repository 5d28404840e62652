# `up` stopped a healthy ledger for a relay that had been replaced

An independent tester, a model, restarted `up` on a machine that still had a relay's former key. The relay waited to be listed, and after two minutes `up` gave up on everything.

It chose processes by whether a key file existed. It now compares the key, and says what it leaves out. It costs nothing. See `TestUpLeavesOutAProcessWhoseKeyWasReplaced`.
