# A part had a fixed time on a narrow link

**Found by** a developer, a model, who read the [first fix](narrow-link-stores-no-document.md).

**How it showed.** That fix lost the first 30 s of each burst: six documents of 8 MiB over 8 Mbit/s took 81 s, and 76 MiB. In a test with a link of a MiB a second, 420 of the 512 parts that apps may have in hand failed while they waited. Below 140 KB/s none got through.

**Cause.** A part had 30 s to move, and 120 s to wait for its turn.

**Fix.** The store ends a request that has gone silent, and a part has no other limit but half an hour. It waits for as long as those ahead get through. Four go at once at first, and more only while they are quick and others wait. The six documents now take 54 s, and 50 MiB.

**Cost.** A gateway's first large burst takes six more round trips to reach full width.

**Tests.** `TestNoPartIsGivenUpWhileItsLinkMoves` and `TestPartsDoNotEachWaitTheirTurnAtAStoreThatIsSilent`.
