# Nothing showed that a Commit had been waived

An independent tester, a model, found it. An admin waived a leg's failing `Commit`, and the leg's listing and proof were the same as if it had run.

`finishLeg` read the waiver and passed it on to nothing. A skip did the same.

Under rules 6 the second verdict has the result `waived`, so the destination's listing and `ferry verify` mark it. That needs no new format. The deal's outcome is not marked, since the source ends once two legs have,
and could not know of a third leg's waiver. See the story "commits given up" in `broker/golden`, and `TestAWorkersResultDoesNotPassForAWaiver`.
