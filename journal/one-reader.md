# Where an archive ends

## The problem

Six functions each decided whether an archive had a later block: for a start, for a restore, for the choice of a generation, for the look for a rival, and two more. A review by a model counted them, and testers then found a bug in four. `vouch` had none, and read nothing.

Most searched from the last object down, and stopped at the first that they could not judge. So a copy under an unknown key was a doubt wherever it lay, and one faulty validator could hold up every cold start.

## The options

Only the last was built, so there are no timings to compare.

| Option | Judgement |
|---|---|
| Read each block in turn from the trusted one | Exact, and a rebuild does it anyway. But the choice of a generation needs each one's last block, and a folder keeps two checkpoints' worth: thousands of reads where a few will do. It also stops at a gap, which a ledger has if it once went on without its archive. |
| Ignore every key that the machine does not know | Unsafe. After a rotation whose block has been pruned, old data would pass for the latest. |
| Go by the gates' floors alone | A ledger under rules 6 has no gates, and a floor says nothing of a block that is not pruned. |
| **Go forwards by sets of validators** | Chosen. |

## The walk

It finds the last block that the known seats prove, by listing from the top and reading until over a third agree. If that block rotates, it adds the new set and goes again. What it learns stays with that walk, so an abandoned history seats nobody in another.

It answers with the last block, and with a doubt if it cannot tell. What proves nothing counts as follows.

| What lies beyond the last block | With off-site blocks | Without, and in a rebuild |
|---|---|---|
| A stranger's copy of the very next block | Nothing. The last block fixes who signs that one. | The same. |
| A stranger's copy further on | Nothing, unless over a third of the gates say that the next block may have been pruned, or nothing shows that the seats write here. | A doubt. |
| A seat's copy that does not open | A doubt only if over a third of the seats have left something there. | A doubt. |
| A seat's lone copy of the next block | A start passes over it, and a command takes it for a doubt. | A rebuild runs it again. |

With a store for each node, a node does not even list a far folder or a generation that too few stores have. A recovery announces its generation in every store, so a reseat to one validator is still seen. A command reads everything.

## What was wrong on the way

The first version trusted the last proved block to name the next seats. A seeded test found a case in its fifth round: if that block is itself the rotation, a machine that knows only the new set can prove nothing. Their open gates now stand in for it.

A block that the old seats vouch for may be from after a rotation that kept most of them. So it names the next seats only if those copies also name a known set.

## What is left

- Without off-site blocks, a false copy two blocks on still holds up a start. No fix exists: the archive is byte for byte what a rotation during its outage leaves, to a machine that knows only the old keys.
- In a shared bucket, a faulty node can still make up a later generation. It could as well write a stop.
- A rebuild keeps its own loop over the blocks, since it must run each. It asks the walk what lies beyond.
