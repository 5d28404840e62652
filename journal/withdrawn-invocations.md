# Withdrawn invocations

Invocations have keys apart from those of calls, and `Withdraw` knew only the latter. So it answered "withdrawn" for the key of an invocation that had succeeded, and an invocation still ran under a withdrawn key.
The manual said that such keys cannot be withdrawn, but an app that tried was told that it had worked.

| Option | Why not |
|---|---|
| Reword the answer | An app still could not settle an unanswered invocation, except by running it. |
| A field in the request that names invocations | Whoever leaves it out is misled as before, and an older gateway would drop it. |
| An error, or a new stage, once an invocation has succeeded | Clients withdraw the key of each refused call, and need the stage *withdrawn* to report that refusal. An invocation may share that key. |

Under rules 7 an invocation that has yet to succeed looks for the bar among the keys of calls, so a withdrawal writes what it always did. The record of a withdrawn key has `invoked_height` if one got there first. That is only a read, so it holds under any rules.

One kind of program must change: one that invokes under the key of a call that was refused. It now gets `WITHDRAWN`, and nothing runs. We took that loud refusal over a silent wrong answer.
