# A move took a truncated object for a copy

An independent tester, a model, left half an object at the new place, as an interrupted copy does. Every node logged the move, and the block was lost with the former place.

A move only opened each object. It now checks the digest, and copies over whatever fails. So each node reads the whole archive once in a move.
`TestAMoveReplacesAnObjectThatWasCopiedInPart` shows it.
