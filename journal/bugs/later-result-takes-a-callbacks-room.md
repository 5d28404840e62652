# A later result's document took the room that a Callback waited for

An independent tester, a model, had a contract pass each result's document on, with a peer's quota nearly full. The first result's document did not fit, and the second's did. That one was then in use until its own outcome, which was behind the first. No erasure could free it, so the pair stood still.

**Cause.** The line admitted whatever fitted, and took no notice of the order of a pair's outcomes.

**Fix.** A document in the line takes no room while an earlier call of its pair has no outcome. The line is gone through again when its call's turn comes. A second reader saw that a long call's ending has no such turn, so it is left out.

**Cost.** While a peer's quota is short, a contract that passes documents on gets those of one call at a time on each pair.

**Test.** `TestA4ALaterResultTakesNoRoomThatACallbackWaitsFor`.
