# Fields for what was bent into older formats

Rules 3 and 4 hid several things in fields that older programs would not notice. Rules 5 give each a field. Rules 4 still run, so each bent form stays for
one release, in a place of its own from which it can be deleted.

| Thing | Under rules 4 | Under rules 5 | Cost |
|---|---|---|---|
| The admin's orders | The end of the limits, found by counting services | A field of the manifest | 3 bytes a block, with the testimony's field and the form's tag |
| A limit's pool and cost | Above its count of runs | Fields, listed only for work that has a limit | None |
| A pair's `allowedMs`, slots and settled calls | Above its hold | Fields of its record | Up to 4 bytes a record |
| The strict `after` | A prefix on the key | A call's `series` | 8 bytes a call, in place of 18 |

The broker no longer sees how limits travel: `Env.Limits` is a list of values, and only the CometBFT engine encodes it.

## The series

A strict `after` is a hash chain that the client computes. The ledger needs only a mark that is kept with each key, and a test that the call before has the right one.

| Option | Why not |
|---|---|
| The same digest, in a field of the operation | The digest is of the earlier call's `after` as text, so the prefix would live on in its definition. Apps gain nothing. |
| A sender's name and a sequence number | A resend after a refusal keeps its number, so the ledger would need to know which attempt it saved. |
| **One name for the calls that are sent together** | Chosen. `after` is met only by a call that was saved under the same name. |

The name's digest takes the place in the key's record that the digest of `after` had, so no record changed. The strict form stays in the API, because apps were told to use it.
Go's `Sender` stays on it too: it works under rules 4, and a gateway of the fourth release would drop an unknown field without a word.
