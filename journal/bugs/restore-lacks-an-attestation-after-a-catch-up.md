# A restore cannot fill a gap from the log of a node that had just caught up

An independent tester, a model, restored from a node that was still copying its history. The only whole copy had caught up after a kill or a pause, and its history was then
cut short or damaged between its last checkpoint and that catch-up. `restore` refused. It passed with the cut after the catch-up, and with no cut.

**Cause.** A block's attestation reaches the log in the next block's note. A block that is copied from a peer had no note, so the one before it was attested in the history alone.

**Fix.** A copied block is now logged with a note like any other. A sync of the history before a catch-up would have covered a power cut, but not damage.

`TestTheLogOfANodeThatCaughtUpHasEveryAttestationButTheLast` shows it on a real catch-up. The first test built a log without that attestation, which no fix could have passed.
