# A restore as a known fact

Testers, all models, made a restored database create money: one table lock turned 1,000 cents into 1,900. A row lock applied two outcomes out of order.
The connector waited after every reconnect in case something was lost. It therefore had to keep that wait short, and passed over a pair that had failed for 10 s.

## Knowing

Only the last option was built.

| Option | Judgement |
|---|---|
| Remove the pass-overs and nothing else | A prototype mended both cases. But other services and new rows did not wait, and a trigger that needs a later outcome had no way out. |
| Read the server's timeline or start time | A crash changes the start time and loses nothing. A disk's snapshot keeps the timeline. |
| Store the number of the ledger's last fence | It misses a backup that was taken after the last reconnect. |
| Have the ledger keep a count of the batches that left | It is exact, but needs new rules and a write for each batch. It leaves rules 6 unsafe. |
| Compare the database with the ledger's own records | Chosen. A row, reservation or completion is durable before it leaves, so its absence is proof. A restore that lost none of them has promised nothing that it could spend again. |

The proof is stored, so that it outlasts the code that makes the row again. It holds for the whole database, and no clock ends it.

## Costs and limits

- One failing event stops the whole database during a replay, until the operator mends it or calls `ferry.pass_over`.
- After a restart of the server, all services wait for each one's check. Any of them may hold the only proof.
- A call that another program makes as the service looks like a lost row, and begins a replay.
- A call or vote that is held up on its way would be proof too late, so [both are barred first](late-proofs.md).
- Two ledgers have no common order. A test showed an outcome overtaken because another ledger's trigger had yet to make its row. So an event whose cause is missing waits while another ledger's next event has its own.
  If both lack theirs, nothing says which was first, and both go on.
- No block says when a `reserve` ran, or a trigger on a row that was never saved, or code that the operator has passed over. Their rows can be made again after their outcomes' turn.
  The connector cannot wait for them, since a row of the app's own transactions looks the same and never comes again. Each remedy that was considered breaks another promise or leaves a gap, so none was built:

  | Remedy | Why not |
  |---|---|
  | Hold a pair at each missing row until the operator speaks | A call that another program makes as the service is also a missing row. One `ferry call` would stop that pair on a database that was never restored. |
  | Let a row that `reserve` made leave only after its call's verdict | It costs that row a block. If the verdict waits for a peer that is away, so do all later rows of a pair that does not touch that peer. |
  | In a replay, send each held row under a closed fence, to learn whether it would be refused | The broker checks the peer and the size before the fence, but a long call's support after it. So it finds only some refusals, and no `reserve`. |
  | Try later calls' `reserve` and undo it, to see which makes the row | It runs the app's code many times over, and misses calls that are still undecided. |
  | Mark such rows on the ledger before they leave, and hold their pairs | It costs a key on the ledger for each row that a `reserve` makes, as on every hub. The held pair would still need the operator to let the later outcome go first. |

  At first the connector wrote such an outcome out of turn, and reported a `disorder`. A trigger that keeps the latest state would then overwrite it with an older one, with nobody asked.
  Now it sets the outcome aside as `overtaken`, until the operator has it written. So **the connector writes no outcome after a later one of its pair, unless the app has entered that row itself or the operator has asked.**
  The later outcome has still been written with the earlier row missing, as after any lost row.

A [later look](limits-of-a-replay.md) found no safe place for the triggers on unsaved rows, but keeps new work waiting after a pass-over.

## pg_repack

It rewrote the row of `ferry.home`, which then looked like a restored one. It skips tables with no key, so that table now has none. This was not tried with pg_repack itself.
