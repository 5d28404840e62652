# A timer whose handler failed was dropped without a trace

An independent tester, a model, found it. A timer that paid rent fell due while its peer was suspended for seven seconds. The rent was never paid, and `doctor` said nothing.

`fire` set a timer again only after `ErrNotReady`.

Under rules 6 a failed timer runs again, at waits that grow to a minute. `doctor` gives its error and its number, and `admin waive` gives it up. Only `ErrNotPending` still ends one. The cost is that a contract which ended its timers with
other errors must now return nil. See [the design](../owed-handlers.md), and the story "failing timers" in `broker/golden`.
