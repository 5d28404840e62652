# Several members that hung still stopped documents between others

**Found by** the developer, a model, who mended the case of [one](hung-member-stops-others-documents.md).

**How it showed.** With one relay and eight members that hung, 46 of 60 calls between sound members expired.

**Cause.** Each gateway kept one fetch from each of them open, for up to a minute. A relay has eight places at a node, a node 64, and a gateway 48.

**Fix.** After a failure, a gateway asks that peer only for a manifest until one comes. Such a probe counts against its peer alone, at the gateway, the node and the relay. All 60 calls are now executed, the slowest in 3.7 s.

**Cost.** One more round trip after each failure. A peer that answers the probe and then trickles still holds places, though only [its share](slow-receiver-stops-its-senders-documents.md).

**Tests.** `TestManyMembersThatHangHoldUpNoOthersDocuments` and `TestProbesOfLendersThatHangTakeOnlyTheirOwnPlaces`.
