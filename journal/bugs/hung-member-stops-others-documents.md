# One member that hung stopped documents between two others

**Found by** an independent tester, a model.

**How it showed.** With one relay, about 50 of 60 calls between sound members expired.

**Cause.** A relay's errand outlasted the fetch that it was for, and each retry added one until the relay dropped them all. Each gateway also kept six fetches from the hung member open, and a relay has eight places.

**Fix.** A node calls off the errand of a fetch that has failed, by a message that older processes ignore. A gateway has one fetch at a time from a peer whose pieces come late. That also lets a path of under 100 KB/s bring a piece in time. Four hung members could still take all of a lone relay's places, which was [mended later](many-hung-members-stop-others-documents.md).

**Test.** `TestAMemberThatHangsHoldsUpNoOthersDocuments`, `TestAnErrandIsCalledOffWhenItsFetchGivesUp` and `TestOneNodesErrandsTakeNoRoomFromAnothersAndEndWhenCalledOff`.
