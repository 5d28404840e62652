# A kit left out an added relay

An independent tester, a model, found it on a machine with only relays, which keeps later records as notes that no command trusts. `ferry kit` went by the records, exited 0, and the relay could not start from the kit.

The kit now goes by the disk as well: it takes the keys of every process that has a folder there, listed or not. A relay whose key was replaced counts if its own notes name the key that is here. `TestAKitHasTheKeyOfAProcessThatThisMachinesRecordsLack` shows the first, and the tester's script the notes.
