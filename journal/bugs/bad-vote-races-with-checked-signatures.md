# A bad signature could crash the node that refused it

The race detector found it in CI, in `TestMalformedMessagesFromAPeerStopNoNode`. No crash was seen.

CometBFT's error for a bad vote prints the validator's key. Ferry's keys point to a shared map of valid signatures, and had no `String` method, so `fmt` walked that map
without its lock while the signer added to it. Go ends a process that reads a map during a write, so a faulty peer that kept sending bad commits could have ended a sound node.

The key now prints only itself. That costs nothing.

`TestARememberingKeyIsPrintedWithoutItsMemory` shows it, and was seen to fail without the fix.
