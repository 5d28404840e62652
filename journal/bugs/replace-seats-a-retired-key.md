# `node add --replace` could seat a leaked key again, or pass no seat

An independent tester, a model, rotated a node's leaked key out, gave it a new one, and later had it replace a dead node. The leaked key was a validator again: the command took
whichever of the node's keys came first. Destroying the file did not help, since the node went on proving the last key that it had signed with.

A node now forgets that key when it loses its seat. The command leaves out every key that the network file knows to have had a seat, and refuses unless exactly one is left.

The same tester gave a dead node's key to a spare, which then died too. `--replace` of the spare succeeded and passed no seat, because a silent key was put down to one node only.
It is now put down to each that has proved it, and the command refuses until the whole set is named.

**Cost:** a node with two unused keys is seated with `admin rotate --validators`. An admin whose file lacks a rotation cannot know that its keys are retired, if a node holds only one of those.

`TestOnlyOtherNodesCanClearANodeOfItsSeat` has the cases, and the tester's two scripts were run again.
