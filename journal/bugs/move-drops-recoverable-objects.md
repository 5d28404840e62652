# A move was declared over though an object was missing

An independent tester, a model, hid an object behind a delete marker. Nodes skipped it in silence, and said that they needed the bucket no more.

A loss was returned as success. A node now writes the span again if it has it. Otherwise it names the object, moves the rest, and keeps trying without logging the move,
also after a restart. That costs a read of one span a second until the object is back. `TestAMoveIsNotOverWhileAnObjectIsLost` shows it.
