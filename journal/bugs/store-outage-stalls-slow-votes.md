# While the store was down, slow votes on other pairs stalled

**Found by** a developer, a model, who gave the script of an [earlier bug](unvouched-vote-ends-the-workers-stream.md) votes of 15 s.

**How it showed.** Of ten calls with no documents, eight stalled and two were open after 100 s. They had been offered 70 times.

**Cause.** A vote that the store could not vouch for ended its stream every ten seconds, so that the worker would try another gateway. No longer vote was ever finished.

| Option | Judgement |
|---|---|
| Twice as long each time | The first few tries of a slow call are still lost, and its stall limit runs. |
| Offer nothing more, and end the stream once it is empty | One run that hangs would stop every pair. |
| The client sends the vote to another gateway | A vote on an early run is void there, and other clients gain nothing. |
| **End it when no run is older than a second, or after two minutes** | Chosen. |

**Fix.** The ten calls now take 16 s each, and are offered once.

**Cost.** A worker that always has a slow run in hand takes two minutes to leave a gateway that alone has lost its store. Its calls with documents wait meanwhile, and its runs are then cut once.

**Test.** `TestAVoteThatTheStoreCannotVouchForCutsNoSlowVoteShort`.
