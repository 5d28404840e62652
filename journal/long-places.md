# Places of long calls

Under rules 5 the two ends kept different books. The source counted a long call from its saving to its outcome. The destination counted it while it was pending, and also counted legs' bytes. So the source held a place too long for a
`Callback` that needed it, and freed one too soon when a leg outlived its deal.

Rules 6 have the source count what the destination does: **a call has a place, and a leg its bytes, until that call's own last verdict arrives.** So no honest destination lacks room for what an honest source has saved.
As in the other windows, outcomes that wait for their handlers count against apps alone, and apps leave a sixteenth free.

| Option | Why not |
|---|---|
| Only keep a sixteenth for handlers | Callbacks that each make two calls would use it up and wait for themselves again. It does nothing for legs. |
| Bound legs for each callee at the destination | Sound deals would still be saved and then rolled back, with no backpressure. |
| Mark the place in the call's own record | A leg's record goes with its deal's outcome, and its ending may come days later. |

So each place has a record, which costs a write and a deletion for each long call. A repeated ending frees nothing twice. Calls from rules 5 have none, and count until their outcomes as before. Their legs' bytes are
not counted, so the destination keeps its own bound, as it must for a liar.

A settlement frees the places of the calls that it lists. A leg that has outlived its deal is not listed, and leaves its few bytes on a route that takes no more calls.

One wait is left. A `Commit`, `Abort` or `Abandon` holds its caller's place until it succeeds. If it insists on a long call back while the windows are full both ways, the two ledgers wait for each other until one waives a handler.
Rules 5 had that too, except for `Abort`. A reserve for those handlers would only put it off for one that makes two calls.
