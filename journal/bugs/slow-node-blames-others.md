# A slow node blamed clocks and handlers, and suggested a restore

A model that read the logs of two trials on 75 hosts found three messages that sent an operator the wrong way.

| It said | Cause | Now |
|---|---|---|
| "compare the validators' clocks", of a block that it had seen late | One sentence served for a stamp that is too old and one that is too new. A proposer whose clock is behind goes by the others', so only the second comes from clocks. | An old stamp says that one of the two nodes is slow or was paused. |
| That `ferry restore` brings the ledger back, with a block that it had long passed | The advice came with any proof of a later block, and the node's facts stand still while it copies. | It says only that it is catching up, while enough validators offer later blocks. |
| "a handler is taking long", of handlers of 20 to 100 µs | The warning counted the watchdog's looks, and not the time that the run had had a core. | It goes by the run's own time, as the rest of the watchdog did. |

The scripts `vote.txt`, `start.txt` and `behind.txt`, and `TestOnlyAHandlersOwnTimeIsLoggedAsLong`, show them.
