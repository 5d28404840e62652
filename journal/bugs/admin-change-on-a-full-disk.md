# A full disk left an empty key file that failed every later `rekey`

A model found it by trying a situation from other projects' bug reports. `WriteSecret` created the file under its own name and then wrote it.

It now writes a temporary file and links it, so a secret appears whole or not at all, and is still never overwritten. `rekey` replaces an empty file from an earlier release.
A tester's lead was real too: `rekey` ended on whatever key it found waiting, which may have leaked with the old one. It now finishes that replacement, and then makes a fresh one.

The keys' file system must have hard links. See `TestASecretThatCannotBeWrittenLeavesNoFile` and `TestRekeyNeverEndsOnAKeyThatItFound`.
