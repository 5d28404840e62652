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

## The rewrite for 0.7.0

A review of 0.6.0 found that an operator in trouble could not find the way: recovery was spread over five pages, four fifths of the README was known issues, and the glossary had 143 terms.
`experiments/size/count.sh` gives these counts. The manual is the README and `docs/`, and notes are the Markdown files under `internal/`, `harness/` and `spec/`.

| | Lines of the product | Declared durations | Glossary's rows | Known issues | Words of the manual | Words of notes |
|---|---|---|---|---|---|---|
| 0.6.0, `56d5d291` | 132,361 | 459 | 143 | 67 | 78,569 | 0 |
| Before this rewrite, `9000d3d1` | 151,504 | 527 | 150 | 54 | 91,264 | 0 |
| After it, `ebf1e765` | 153,793 | 536 | 79 | 53 | 76,080 | 10,641 |
| With logins, the HSM and the last figures | 157,100 | 545 | 80 | 51 | 79,062 | 10,676 |

The rewrite left the manual smaller than 0.6.0's, and the pages that followed made it a little larger. **Most of that cut is a move.** The manual and the notes together are still larger than 0.6.0's manual,
and about 3,000 more words went to the journal, the changelog and `CONTRIBUTING.md`. The product grew with its features, and so did its durations, which were meant to fall. The glossary's rows fell partly because one row may now define two words.

| Question | Options | Chosen, and why |
|---|---|---|
| How to shrink | Squeeze sentences, delete details, or move them | Move what only a contributor needs beside its code: relays' thresholds, a node's files, byte formats, the harness. Squeezing had failed once, and deleting would lose limits that still hold. Duplicates were merged. |
| Recovery | One page with everything, or steps apart from mechanisms | Steps alone, under a table of losses. The bucket has a page for setting it up, and the stale-data check one among the internals. [A kit](kit.md) replaces three lists of files. |
| Refusals | A reference with stable codes, or none | None in the manual. Each refusal prints its next step, so the page lists only the four flags that are the operator's word, with what a wrong word costs. |
| Baton, shift, crew and lot | Keep, or replace | Now fencing token, worker session, worker group and partition. "Token", "session" and "partition" each have another meaning here too, but only the protocol's section on workers needs these. A service that rested is now quarantined, in logs too. |
| `reseat`, `vouch`, `settlement` | Rename the commands, or keep them | Users type them, so they stay. The headings say what they do. |
| Known issues | By area, or by severity | By severity. A test keeps the README's table equal to the two gravest groups. |
| Releases | Tags, or a constant | A constant, which a test ties to the changelog's first heading. Release N is 0.N.0. |

The commands of the deployment page and of a restore from the bucket were run as written, with the packaged binary, on four loopback addresses and MinIO, without systemd. The other procedures were shortened from pages whose steps `harness/sites` tests, and were not run again by hand.

## What is left

The code's identifiers still have the old words.
