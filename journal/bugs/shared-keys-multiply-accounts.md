# Seven members that shared keys had 127 accounts of a node's memory

[An earlier fix](record-takes-anothers-key-onto-its-account.md) left this, and a model that listed the known bugs raised it again. Each account was smaller than a sound relay's with one large delivery, so that relay lost its connection.

**Cause.** Each set of members that list a key was an owner, and the largest owner was cut.

**Fix.** A key's memory counts for every member that lists it, and an owner weighs as much as its lightest member. No other member can add to that weight, and one of seven that fill the memory always weighs a seventh of it. It costs nothing until the memory is full.

Over sixty faulty members can still do it. To spare every member one delivery would let the bound grow with the network, and so trade a delay for a node that runs out of memory.

**Test.** `TestMembersThatListEachOthersKeysCostNoSoundRelayItsStream`.
