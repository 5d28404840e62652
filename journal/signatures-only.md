# Signatures alone take a flag of their own

**Problem.** A model cut a ledger's site off, reseated the ledger elsewhere, and had the former validators settle a call. `verify --trust-retired` exited 0 on its proof, with a line on standard error that no script reads.
That flag and `--validators` each meant two things: whose keys count, and that the ledger need not confirm the block.

| Option | Judgement |
|---|---|
| Another exit status, or a field in the JSON | A script that works offline on purpose breaks under the first, and a careless one ignores the second. |
| Change only `--trust-retired` | Keys that are in office have also signed the history that a recovery left behind. |
| **`--signatures-only`** | Chosen. Scripts that verify offline must add it. |

One of our own tests turned out to pass on signatures alone: a peer whose anchor had missed a reseat, and which therefore never had a yes from both sets.

**What stays.** A Cosmos chain answers only its admin, so its unexpired root is enough: the validators' stake answers for what they sign.
Former validators that still run will confirm their own blocks to a machine that knows no others. [No reader can tell that](../docs/review/trust.md#what-no-reader-can-tell).
