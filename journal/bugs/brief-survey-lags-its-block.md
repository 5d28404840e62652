# A brief survey could lack a head of the block that it named

An independent tester, a model, saw the notary example's conformance test fail once on a busy machine: a full survey had a route's head, and the
brief one after it had none. 150 more runs passed, so the cause came from reading.

`Host.Publish` makes a block readable, and then hands its heads to the feed. A brief survey took its height from the first and its heads from the
second, since the feed knows their ages. Between the two it told a relay's sweep that a route had nothing new. The next sweep found it, so this cost only time.

The survey now takes the block's own head where that is the later one, with an age of 1 ms. It costs one look-up in a map for each peer.

`TestABriefSurveyHasTheHeadsOfTheBlockThatItNames` asks at that very moment, and fails without the fix.
