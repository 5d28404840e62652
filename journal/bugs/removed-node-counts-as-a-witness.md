# A removed node counts as a witness until its reader hears of the removal

This is open. It was a known limit. A reader that still lists a removed node takes it and one faulty validator for two of four, and believes what they say alike.

The window is small. A process asks its ledger's nodes in turn, one every 2 s, and one sound node is enough to give it the later record. So the pair has a few seconds, or as long as the reader reaches no sound node.

No rule of the reader closes it. Until a sound node reaches it, it holds nothing that is newer than the removal, and the removed node still has every key that the reader knows. What it sees is byte for byte what it
would see if there had been no removal and two validators were down, and then the survivors must answer.

Wanting three of four for every read was tried. `TestAReadIsWhatASoundValidatorSays` then fails in several cases, and nothing can be read from a halted ledger, which is when `doctor` is needed. It is no cure either:
after two removals that the reader has missed, the same liar makes three. Having the removal wait for every reader would let one stopped gateway block it, and commands on other machines are not known at all.
Letting a list expire would bring the wait of three of four to any ledger that is halted for longer than that.

No count serves, however high. Let every node that the reader lists be replaced while it is stopped. Those four can then give it all that a sound ledger at work would, new attested blocks too, since they have every key that it knows.
A reader that believes the one believes the other. Only what is outside the reader can part them: that removed keys are destroyed, or that somebody brings it a newer network file.

It costs nothing as it stands. `TestARemovedNodeBearsNoLiarOut` shows it, as an expected failure.
