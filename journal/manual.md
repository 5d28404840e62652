# A manual that a newcomer can read

## The problem

A review of the fourth release, by a model that had written none of it, could follow the README's first screen, the tutorial and the architecture, and little else.
The manual had been squeezed to a count of words, so sentences had lost their nouns. Known issues were 1,465 of the README's 2,236 words, and used nine terms that the
glossary lacked. The protocol said "from rules 4" or the like 23 times. The changelog had 6,300 words, most of them one line for each bug. No page showed a whole worker.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| "Rules" meant both R1 to R26 and a version. | Rename the version, or rename the tagged paragraphs. | The paragraphs are now *requirements*. The version's name is in the network file, in flags and in output that programs read, and the tags keep their R. |
| "Run" had five meanings. | Pick one. | A worker's run of offers, because `Run` is in the API. A handler has *invocations*, and a benchmark has *trials*. |
| Baton, shift and sign of life are private words. | Replace all three, or gloss them. | *Heartbeat* replaces the last. Baton and shift stay, glossed as fencing token and epoch, since "token" and "epoch" already mean other things here. |
| Where the known issues go. | A page of their own, or the README. | The end of the README, where a test ties each title to the test that shows it. Each now says what to do. |
| Old rules. | Notes in each page, or one list. | One list in `upgrades.md`, which can be replaced whole at the next release. |
| Thresholds in the protocol. | Spell them out, or name the file. | R8 and R9 state what each measure is for and what an app can see. The thresholds are in the code, and `broker/golden` pins them. |

## What running it showed

The README's payment, the JSON exchange in `workers.md` and the steps that replace a validator were each run on real processes. The last failed at its first step on a network
from `ferry init`, which has no members' records, so the page now says to publish them first. Only the tutorial, with its new worker, is run by a test.

## What is left

The code still has the old words, and `internal/host` and `internal/gateway` are still one package each. No reader who is new to Ferry has yet tried the rewritten manual.
