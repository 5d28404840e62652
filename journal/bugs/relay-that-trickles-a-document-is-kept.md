# A relay that trickled a document was never replaced

**Found by** a developer, a model, who wrote it down as a limit.

**How it showed.** A relay that passed on a MiB every two seconds kept a GiB for half an hour.

**Cause.** A gateway left a path only if one piece took over 2 s, and its next choice was blind.

**Fix.** A range is sized to take 4 s, and is cut after 6. One that is slower than a second, plus 0.1 s a piece, moves the gateway to another path, and the node puts that relay behind the others for that peer. See [documents-paths](../documents-paths.md).

**Cost.** On a link that really is slow, all relays and nodes take turns, and each range lists the folder again.

**Tests.** `TestARelayThatTricklesADocumentIsReplaced` and `TestRelaysThatFailOrTrickleGoBehindASoundOne`.
