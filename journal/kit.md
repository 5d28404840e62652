# One command for what an operator must keep

## The problem

A model that restored a member of 0.6.0 from the manual needed eleven concepts from five pages. The files to keep were listed in three places, and lie among others that must not be put back:
the watermark, `last-signed`, the generation, the gates and the decryption keys. One that must be kept, `archive.json`, is in either of two directories.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| What goes in | All but a list of files, or only a list | Only a list. A node writes over ten kinds of file about its progress, and a new one would slip into every kit. The price is that an added engine's own secrets need the ending `.key`. |
| The format | Ferry's own with a command that unpacks it, or tar | Tar. It needs no second command, and opens in ten years without Ferry. |
| One kit for a member, or one for each machine | | For each machine. Keys never leave a machine by the network, so no command could gather them all. It names the processes that other kits must have. |
| Encryption | A passphrase, or none | None. Operators have tools and rules for that, and a lost passphrase would be one more way to lose a ledger. |
| An existing file | Replace it, or refuse | Refuse. The old kit may have a key that this machine no longer has. |

With names of processes, the same command makes what a new machine needs. So a deployment and a recovery place files in the same way, and the first rehearses the second.

## What the test showed

`TestAMemberComesBackFromItsKitsAndItsBucket` deploys four machines from kits, makes new kits, makes more calls, leaves one open, destroys all five directories, and restores from MinIO with anchors that are 28 days old.
I had guessed that a peer could give the fingerprint for those. It cannot, since `ferry trust` asks the validators, and they are gone. The manual had said to ask another member. It now uses the fingerprint that the failing command prints.
A machine may also have no anchor yet just after its first start. Its kit then goes by the network file's date, and the same step renews that.
